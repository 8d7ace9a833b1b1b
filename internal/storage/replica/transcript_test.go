package replica_test

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/cluster/writers"
	"causeway/internal/storage/replica"
	"causeway/internal/storage/store"
)

// TestTranscripts runs the scripts in testdata. Use -rewrite to regenerate them.
//
// A `do` block has one command a line, and prints what clients and the log see. A `trace` block
// also prints each message and sync. After each command, all that can happen without time does.
// Commands on one line, with semicolons between them, happen at the same instant.
//
//	create N                     a unit with N copies, on A, B and C
//	write|zero|read S BLOCK ...  a gateway's request to a server: see request
//	wait DURATION                lets time pass
//	cut X Y..., heal [X Y]       X and Y are servers, gateway or log
//	leaderless, leader           whether servers know that no leader answers
//	busy                         a small change waits at the gate for its heirs' sync, or for a tick
//	quorums DURATION             has only copies wait for one, whose last answer took that long; the log stands for it
//	deputies N                   has deputies named, each of which takes so many changes
//	crash S, start S             a crash loses what is not durable
//	lose S                       its messages that are on their way never arrive
//	save S, restore S            puts a disk back while its server is down
//	exchange S                   swaps the disk with the saved one
//	hang S, pause S, resume S    stops a disk, or background tasks
//	hang S unnoticed             the same, but its server does not find the disk stalled
//	hang S probing               the same, but its probe is known to hang
//	slow S..., quick S...        what a server says of its speed
//	sweep                        each server sweeps, and says what its tail holds
//	disk S roomy|full|spent      how much room it has
//	hint S [stalled]             a gateway's complaint to a secondary
//	forget, remember             a gateway with no receipt takes over, and then the first is back
//	log ...                      the managers' own decisions: see decide
//	forge X Y EPOCH              X asks Y to follow it, with no record to show
//	hold|cut-layer|delete S ID   the leader's steps for a snapshot
//	swap-logs S                  a stopped deputy gets an empty disk, or its own again
//	pages S refused|late|ok      how the calls for a deputy's logs end
//	unmerged S                   its upper layers have every chunk
//	show                         each copy
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := &script{t: t}
		datadriven.RunTest(t, path, func(_ *testing.T, d *datadriven.TestData) string {
			for line := range strings.Lines(d.Input) {
				for command := range strings.SplitSeq(line, ";") {
					s.do(strings.Fields(command), d.Cmd == "trace")
				}
				s.settle()
			}
			defer s.out.Reset()
			return s.out.String()
		})
	})
}

type script struct {
	*world
	t         *testing.T
	saved     [servers + 1]content
	savedLog  *memoryLog
	seq       uint64
	forgotten wire.Receipt
	held      wire.Position
}

func (s *script) number(word string) int {
	n, err := strconv.Atoi(word)
	if err != nil {
		s.t.Fatal(err)
	}
	return n
}

func (s *script) node(name string) cluster.NodeID {
	id := slices.Index(names, name)
	if id < 0 {
		s.t.Fatalf("no node %q", name)
	}
	return cluster.NodeID(id)
}

func (s *script) do(words []string, verbose bool) {
	if words[0] == "create" {
		s.world, s.seq = newWorld(s.number(words[1])), 0
	}
	s.verbose = verbose
	server := func() *server { return s.servers[s.node(words[1])] }
	switch words[0] {
	case "create":
	case "write", "zero", "read":
		s.request(words)
	case "wait":
		d, err := time.ParseDuration(words[1])
		if err != nil {
			s.t.Fatal(err)
		}
		for range d / replica.TickEvery {
			s.tick()
			s.settle()
		}
	case "cut":
		for _, other := range words[2:] {
			s.cut(s.node(words[1]), s.node(other))
		}
	case "heal":
		if len(words) == 1 {
			clear(s.cuts)
		} else {
			delete(s.cuts, pair(s.node(words[1]), s.node(words[2])))
		}
	case "leaderless", "leader":
		s.leaderless = words[0] == "leaderless"
	case "busy":
		s.busy = true
	case "quorums":
		s.quorums = true
		s.quorumTook, _ = time.ParseDuration(words[1])
	case "deputies":
		s.logLimit = s.number(words[1])
	case "crash":
		server().crash()
	case "start":
		server().start()
	case "lose":
		s.messages = slices.DeleteFunc(s.messages, func(m *message) bool { return m.from == server().id })
	case "save":
		s.saved[server().id] = server().disk.clone()
	case "restore":
		server().disk.content = s.saved[server().id].clone()
	case "exchange":
		server().disk.content, s.saved[server().id] = s.saved[server().id], server().disk.content
	case "hang":
		server().hung, server().unnoticed = true, len(words) > 2
		server().probing = slices.Contains(words, "probing")
	case "pause":
		server().paused = true
	case "resume":
		server().hung, server().paused = false, false
	case "slow", "quick":
		for _, name := range words[1:] {
			s.servers[s.node(name)].slow = words[0] == "slow"
		}
		for _, other := range s.servers[1:] {
			if other.process != nil {
				other.process.do(func(r *replica.Replica) { r.Step(s.now) })
			}
		}
	case "missed": // the first server has suspected the second, so it notices its return
		server().process.suspected[s.node(words[2])] = true
	case "sweep":
		for _, each := range s.servers[1:] {
			if p := each.process; p != nil && p.do((*replica.Replica).Sweep) {
				s.printf("%s has %d blocks in its tail", names[p.id], p.inTail/cluster.BlockSize)
			}
		}
	case "disk":
		server().disk.usage = store.Usage{Full: words[2] != "roomy", Spent: words[2] == "spent"}
	case "hint":
		s.hint(server().process, len(words) > 2)
	case "forget":
		s.forgotten, s.receipt = s.receipt, wire.Receipt{}
	case "remember":
		s.receipt = s.forgotten
	case "log":
		s.decide(words[1:])
	case "forge":
		open := wire.Open{Session: wire.Session{Unit: unitID, Joined: 1, Count: 1 << 20}, Epoch: cluster.Epoch(s.number(words[3])), Trusted: true}
		s.call(server().id, s.node(words[2]), "open", func(callee *process, c *call) {
			callee.do(func(r *replica.Replica) { r.Open(callee.Node(server().id), &open, c) })
		}, func(code wire.Code, _ *wire.Opened) { s.printf("%s: %s", strings.Join(words, " "), codeText(code)) })
	case "hold", "cut-layer", "delete":
		s.snapshotStep(words)
	case "swap-logs":
		server().deputyLog, s.savedLog = cmp.Or(s.savedLog, &memoryLog{}), server().deputyLog
	case "pages":
		server().pagesFail = map[string]wire.Code{"refused": wire.NotFound, "late": wire.TimedOut}[words[2]]
	case "unmerged":
		server().disk.unmerged = true
	case "show":
		s.show()
	default:
		s.t.Fatalf("no command %q", words[0])
	}
}

// request sends `write S BLOCK VALUE`, `zero S CHUNK` or `read S BLOCK`. The options are epoch=N (the log's
// by default), writer=N (1), seq=N (the next), floor=N, mark=N, fence=N, joined=N, snapshot=N,
// partial (only the
// block's second byte), large (a write with a chunk's worth of data), chunks=N (a longer zero)
// and beside (the gateway offers to confirm the read).
func (s *script) request(words []string) {
	block := s.number(words[2])
	io := wire.IO{Op: wire.Read, Epoch: s.log.record.Epoch, Offset: offsetOf(block), Length: cluster.BlockSize}
	var data []byte
	if words[0] != "read" {
		s.seq++
		io.Op, io.Writer = wire.Write, writers.Stamp{Generation: 1, Seq: s.seq}
	}
	switch words[0] {
	case "zero":
		io.Op, io.Offset, io.Length = wire.Zero, int64(block)*cluster.ChunkSize, cluster.ChunkSize
	case "write":
		data = value(s.number(words[3])).data()
	}
	for _, option := range words[3:] {
		switch key, n, _ := strings.Cut(option, "="); key {
		case "epoch":
			io.Epoch = cluster.Epoch(s.number(n))
		case "joined":
			io.Joined = cluster.Epoch(s.number(n))
		case "snapshot":
			io.Snapshot = cluster.SnapshotID(s.number(n))
		case "writer":
			io.Writer.Generation = cluster.Generation(s.number(n))
		case "fence":
			io.Fence = cluster.Generation(s.number(n))
		case "seq":
			io.Writer.Seq = uint64(s.number(n))
		case "floor":
			io.Writer.LowWater = uint64(s.number(n))
		case "mark":
			io.Writer.Mark = uint32(s.number(n))
		case "partial":
			io.Offset, io.Length, data = io.Offset+1, 1, data[:1]
		case "large":
			data = append(data, make([]byte, cluster.ChunkSize-len(data))...)
			io.Length = cluster.ChunkSize
		case "chunks":
			io.Length = int64(s.number(n)) * cluster.ChunkSize
		case "beside":
			io.Op = wire.ReadParallel
		}
	}
	if io.Op == wire.Zero && io.Writer.Seq == s.seq { // it takes more numbers than the one
		s.seq += io.Numbers() - 1
		io.Writer.Seq = s.seq
	}
	s.world.request(s.node(words[1]), io, data, func(q *request) {
		result := codeText(q.Code)
		if q.Code == wire.OK && !io.Op.Writes() {
			result = fmt.Sprint(q.read, unless(q.Sessions[0].Count == 0, ", if the secondary vouches"), unless(q.Sessions[1].Count == 0, ", and the other"))
		}
		s.printf("%s: %s%s%s", strings.Join(words, " "), result, unless(!q.Duplicate, ", a duplicate"), unless(!q.Alone, ", on one copy"))
	})
}

// hint passes on a gateway's complaint, and makes the check that the secondary asks for.
func (w *world) hint(p *process, stalled bool) {
	p.do(func(r *replica.Replica) {
		primary := r.Hint(w.now, stalled)
		if primary == 0 {
			return
		}
		p.later(func(r *replica.Replica) {
			_, out := w.outage(p.id, primary)
			other := w.servers[primary].process
			r.Checked(w.now, primary, out || other.replica == nil || !other.replica.Serving() || other.DiskStalled())
		})
	})
}

func (s *script) decide(words []string) {
	m, why := &s.log, strings.Join(words, " ")
	switch words[0] {
	case "swap": // to a new primary
		if !m.record.Current(s.node(words[1])) {
			s.t.Fatalf("%s: that copy is not current", why)
		}
		m.commit(why, func(r *replica.Record) { lead(r, s.node(words[1])) })
	case "move": // from one server to another
		m.commit(why, func(r *replica.Record) { r.Leaving, r.Target = s.node(words[1]), s.node(words[2]) })
	case "add": // a further copy
		m.commit(why, func(r *replica.Record) { r.Target = s.node(words[1]) })
	case "accept": // a copy, at an operator's word, perhaps as incomplete
		m.commit(why, func(r *replica.Record) {
			id := s.node(words[1])
			r.InSync, r.Stale = []cluster.NodeID{id}, without(slices.Concat(r.InSync, r.Stale), id)
			r.Accepted, r.Floor, r.Lacking, r.Incomplete = m.epoch+1, cluster.Head{}, false, len(words) > 2
		})
	case "give-up-primary":
		m.commit(why, func(r *replica.Record) {
			d := *r.Deputy
			d.PrimaryGivenUp, r.Deputy, r.Lost = true, &d, true
		})
	case "contested", "uncontested":
		m.commit(why, func(r *replica.Record) {
			if r.Rival = 0; words[0] == "contested" {
				r.Rival = m.epoch
			}
		})
	case "down", "up":
		m.changeNode(s.node(words[1]), func(n *cluster.Node) { n.Down = words[0] == "down" })
	case "unheard", "heard": // since a gap in the epochs
		m.changeNode(s.node(words[1]), func(n *cluster.Node) { n.MayBeAhead = words[0] == "unheard" })
	case "clone": // another process joins in a server's name, and the first runs on
		m.changeNode(s.node(words[1]), func(n *cluster.Node) { n.Joined = m.epoch })
	case "fence-gateway":
		m.changeNode(gateway, func(n *cluster.Node) { n.Fenced = m.epoch })
	case "fence-writers": // up to a generation
		m.fence.Horizon = cluster.Generation(s.number(words[1]))
		m.tell()
	case "floors":
		m.takeFloors()
	default:
		s.t.Fatalf("no decision %q", words[0])
	}
}

func (s *script) show() {
	for _, server := range s.servers[1:] {
		if !s.log.record.Holds(server.id) {
			continue
		}
		var values []string
		for b := range blocks {
			text := "-"
			if v, ok := server.disk.values[b]; ok {
				text = fmt.Sprint(v)
			} else if server.disk.bad[b] {
				text = "x"
			}
			values = append(values, text)
		}
		state := "down"
		if p := server.process; p != nil && p.replica != nil {
			_, follows := p.replica.Following()
			state = unless(!p.replica.Serving(), "serves") + unless(!follows, "follows") + unless(follows || p.replica.Serving(), "waits") + unless(!p.replica.InDoubt(), ", untrusted")
		}
		s.printf("%s: head %s, blocks %s, %s", names[server.id], headText(server.disk.head), strings.Join(values, " "), state)
	}
}
