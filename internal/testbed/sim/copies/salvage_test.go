package copies

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// loseRefillsSource has b return while the log's keeper is away, and ends a once the refill has sent so much. b's copy is then accepted.
func loseRefillsSource(s *sim.Story, keeper string, after int64, meanwhile func()) {
	s.CopyRate("1MiB")
	s.Must(s.Start(s.B))
	s.Await("the refill", func() bool { return s.Copied(s.A) > after })
	s.Must(s.Stop(s.A, true))
	s.Must(s.Start(keeper))
	s.GiveUpDisk(s.A)
	meanwhile()
	time.Sleep(sim.Recovery)
	risks, err := s.Admin().Stuck(s.Context(), s.B)
	s.ExpectRisk(risks, err, "resync had not ended")
	s.AcceptLoss(s.B)
}

// fillWithoutDeputy stops the deputy, and writes '3' to the first half of the unit.
func fillWithoutDeputy(s *sim.Story) (keeper string) {
	keeper = s.Deputy()
	s.Must(s.Stop(keeper, true))
	c, err := s.TryToOpen("v")
	s.Must(err)
	s.Fill(c, 8, '3')
	c.Disconnect(s.Context())
	return keeper
}

func takeSnapshot(s *sim.Story, name string) {
	_, err := s.Admin().CreateSnapshot(s.Context(), admin.NewSnapshot{Volume: "v", Name: name})
	s.Must(err)
}

// The first chunk has been refilled, and so has a later write than the log's. The last has not.
func TestAClosedLogServesACopyWhoseRefillBeganWhileItsKeeperWasAway(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.WriteTo("v", map[int64]byte{0: '1'})
		s.Must(s.Stop(s.B, true))
		s.WriteTo("v", map[int64]byte{0: '2', 15 * sim.MiB: '2'})
		loseRefillsSource(s, fillWithoutDeputy(s), 2*sim.MiB, func() {})
		s.ExpectIn("v", map[int64]byte{0: '3', 15 * sim.MiB: '2'})
	})
}

// The keeper was away, so the refill could not repair that block, and has listed it as missing.
func TestASalvageGivesABlockThatThePrimaryCouldNotRead(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.WriteTo("v", map[int64]byte{0: '1'})
		s.Must(s.Stop(s.B, true))
		c, err := s.TryToOpen("v")
		s.Must(err)
		s.Fill(c, 16, '3')
		s.Write(c, '2')
		keeper := s.Deputy()
		s.Must(s.Stop(keeper, true))
		s.Must(c.Write(sim.BlockOf('4'), 15*sim.MiB))
		c.Disconnect(s.Context())
		time.Sleep(time.Minute) // so that the store's journal no longer has the writes
		rotOnA(s, '2')
		loseRefillsSource(s, keeper, 12*sim.MiB, func() {})
		s.ExpectIn("v", map[int64]byte{0: '2', 4096: '3'})
	})
}

// b returns on a disk that still has a deleted snapshot's layer. That layer hides each refilled chunk until the refill removes it.
func TestASalvageWritesOverALayerThatThePrimaryHasMergedAway(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		fill := func(b byte) {
			c, err := s.TryToOpen("v")
			s.Must(err)
			s.Fill(c, 16, b)
			c.Disconnect(s.Context())
		}
		firstBlocks := func(b byte) map[int64]byte {
			blocks := map[int64]byte{}
			for chunk := range int64(16) {
				blocks[chunk*sim.MiB] = b
			}
			return blocks
		}
		fill('0')
		takeSnapshot(s, "a")
		s.WriteTo("v", firstBlocks('1'))
		putBack := s.OutdateLater(s.B, func() {
			_, err := s.Admin().DeleteSnapshot(s.Context(), admin.SnapshotRef{Volume: "v", Name: "a"})
			s.Must(err)
			time.Sleep(sim.Recovery)
		})
		s.Must(s.Stop(s.B, true))
		putBack()
		fill('2')
		keeper := s.Deputy()
		s.Must(s.Stop(keeper, true))
		s.WriteTo("v", map[int64]byte{4096: '3'})
		loseRefillsSource(s, keeper, 4*sim.MiB, func() {})
		s.ExpectIn("v", firstBlocks('2'))
	})
}

func TestASalvageKeepsTheWritesSinceARollbackAndNoneThatItDiscarded(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.WriteTo("v", map[int64]byte{13 * sim.MiB: '1', 14 * sim.MiB: '1'})
		takeSnapshot(s, "a")
		s.WriteTo("v", map[int64]byte{13 * sim.MiB: 'x'})
		s.Must(s.Stop(s.B, true))
		s.WriteTo("v", map[int64]byte{14 * sim.MiB: 'x'})
		_, err := s.Admin().RollBackVolume(s.Context(), admin.Rollback{SnapshotRef: admin.SnapshotRef{Volume: "v", Name: "a"}})
		s.Must(err)
		s.ReadmitW1()
		s.WriteTo("v", map[int64]byte{15 * sim.MiB: '2'})
		loseRefillsSource(s, fillWithoutDeputy(s), 2*sim.MiB, func() {})
		s.ExpectIn("v", map[int64]byte{13 * sim.MiB: '1', 14 * sim.MiB: '1', 15 * sim.MiB: '2'})
	})
}

// The refill has removed the first chunk, so nothing tells that from one which it has yet to bring.
func TestASalvageKeepsALaterTrimThatTheRefillHadBrought(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.WriteTo("v", map[int64]byte{0: '1'})
		s.Must(s.Stop(s.B, true))
		s.WriteTo("v", map[int64]byte{0: '2'})
		keeper := fillWithoutDeputy(s)
		c, err := s.TryToOpen("v")
		s.Must(err)
		s.Must(s.Begin(c, nbdclient.Request{Command: load.Trim, Length: sim.MiB})())
		c.Disconnect(s.Context())
		loseRefillsSource(s, keeper, 3*sim.MiB, func() {})
		known.Bug(s, known.Always, s.ByteAt(s.Connect("w2", "g2"), 0) == '2', "the logged write has undone the trim")
	})
}

func TestASalvageKeepsTheWritesInASnapshotThatTheVolumeWasRolledBackTo(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.WriteTo("v", map[int64]byte{0: '1'})
		s.Must(s.Stop(s.B, true))
		s.WriteTo("v", map[int64]byte{15 * sim.MiB: '2'})
		takeSnapshot(s, "a")
		_, err := s.Admin().RollBackVolume(s.Context(), admin.Rollback{SnapshotRef: admin.SnapshotRef{Volume: "v", Name: "a"}})
		s.Must(err)
		s.ReadmitW1()
		s.WriteTo("v", map[int64]byte{14 * sim.MiB: '2'})
		keeper := fillWithoutDeputy(s)
		s.CopyRate("1MiB")
		s.Must(s.Start(s.B))
		s.Await("the refill", func() bool { return s.Copied(s.A) > 2*sim.MiB })
		s.Must(s.Stop(s.A, true))
		s.Must(s.Start(keeper))
		time.Sleep(sim.Recovery)
		s.AcceptLoss(s.B)
		known.Bug(s, known.Always, s.ByteAt(s.Connect("w2", "g2"), 15*sim.MiB) == 0, "a logged write from before the rollback is lost")
	})
}

func TestACopyTakesTheWritesBehindARottenEntryBeforeItIsAccepted(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.WriteTo("v", map[int64]byte{0: '1'})
		s.Must(s.Stop(s.B, true))
		s.WriteTo("v", map[int64]byte{4096: 'r'})
		s.WriteTo("v", map[int64]byte{0: '2'})
		rotInLog(s, 'r')
		s.Must(s.Stop(s.A, true))
		s.Must(s.Start(s.B))
		time.Sleep(sim.Recovery)
		s.AcceptLoss(s.B)
		known.Bug(s, known.Always, s.ByteAt(s.Connect("w2", "g2"), 0) == '1', "a write that the log can read is lost")
	})
}

// loseSourceBesideADeputy has b return on a disk from before the log, and so be refilled while the deputy goes on logging.
// The unit has '3', and then '4' at 14 MiB. a dies during the refill, and b's copy is accepted.
func loseSourceBesideADeputy(s *sim.Story, meanwhile func(c *nbdclient.Client)) {
	c := s.Connect("w1", "g1")
	s.Write(c, '1')
	putBack := s.OutdateLater(s.B, func() { s.Write(c, '2') })
	s.Must(s.Stop(s.B, true))
	putBack()
	s.Fill(c, 16, '3')
	s.CopyRate("1MiB")
	s.Must(s.Start(s.B))
	s.Await("the refill", func() bool { return s.Copied(s.A) > 2*sim.MiB })
	meanwhile(c)
	s.Must(c.Write(sim.BlockOf('4'), 14*sim.MiB))
	c.Disconnect(s.Context())
	s.Must(s.Stop(s.A, true))
	time.Sleep(sim.Recovery)
	s.AcceptLoss(s.B)
}

func TestACopyThatIsRefilledBesideADeputyIsAcceptedWithEveryLoggedWrite(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		loseSourceBesideADeputy(s, func(*nbdclient.Client) {})
		s.ExpectIn("v", map[int64]byte{0: '3', 14 * sim.MiB: '4', 15 * sim.MiB: '3'})
	})
}

func TestASalvageGoesOnBehindARottenEntry(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		loseSourceBesideADeputy(s, func(c *nbdclient.Client) {
			s.Must(c.Write(sim.BlockOf('r'), 13*sim.MiB))
			rotInLog(s, 'r')
		})
		s.ExpectIn("v", map[int64]byte{13 * sim.MiB: '3', 14 * sim.MiB: '4'})
	})
}

func TestACopyOnADiskOfAnEarlierStartSalvagesItsDeputysLog(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.WriteTo("v", map[int64]byte{0: '1'})
		putBack, err := s.CopyDisk(s.B)
		s.Must(err)
		s.Restart(s.A, s.B)
		s.Whole()
		s.WriteTo("v", map[int64]byte{4096: '1'})
		s.Must(s.Stop(s.B, true))
		s.WriteTo("v", map[int64]byte{0: '2'})
		s.Must(s.Stop(s.A, true))
		s.Must(putBack())
		s.Must(s.Start(s.B))
		time.Sleep(sim.Recovery)
		s.AcceptLoss(s.B)
		s.ExpectIn("v", map[int64]byte{0: '2'})
	})
}

// b's right disk has a write that everybody has forgotten. It returns while a is away, and salvages a's log.
func TestARightDiskThatHasSalvagedALogStillStopsItsUnit(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		right := revertUnnoticed(s)[s.B]
		s.Must(s.Stop(s.B, true))
		s.WriteTo("v", map[int64]byte{sim.MiB: '3'})
		s.Must(s.Stop(s.A, true))
		s.SetDisk(s.B, right)
		s.Must(s.Start(s.B))
		time.Sleep(sim.Recovery)
		risks, err := s.Admin().Stuck(s.Context(), s.B)
		s.ExpectRisk(risks, err, "resync had not ended")
		s.Must(s.Start(s.A))
		time.Sleep(15 * time.Second)
		s.ExpectStoppedFor(s.B)
		time.Sleep(time.Second)
		s.ExpectQuarantinedOn(s.B, '2')
	})
}

// The primary's copy is the only one, and its disk is from before the log's start, or from its middle.
func TestAnOldDiskOfTheOnlyCopyIsAcceptedWithEveryLoggedWrite(t *testing.T) {
	t.Parallel()
	for _, d := range []struct{ earlierTerm, beforeLog, restarted, dismissed bool }{
		{beforeLog: true}, {beforeLog: true, dismissed: true}, {restarted: true}, {restarted: true, dismissed: true},
		{beforeLog: true, restarted: true, dismissed: true}, {earlierTerm: true, beforeLog: true},
	} {
		t.Run(fmt.Sprintf("%+v", d), func(t *testing.T) {
			sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
				s.WriteTo("v", map[int64]byte{0: '1', 4096: '1'})
				putBack, err := s.CopyDisk(s.A)
				if s.Must(err); d.earlierTerm {
					s.Restart(s.A, s.B)
					s.Whole()
				}
				s.WriteTo("v", map[int64]byte{8192: '1'})
				s.Must(s.Stop(s.B, true))
				if s.WriteTo("v", map[int64]byte{0: '2'}); !d.beforeLog {
					putBack, err = s.CopyDisk(s.A)
					s.Must(err)
				}
				if d.restarted {
					s.Restart(s.A)
				}
				if s.WriteTo("v", map[int64]byte{0: '3'}); d.dismissed {
					s.Restart(s.Deputy())
					s.WriteTo("v", map[int64]byte{0: '4'})
				}
				s.GiveUpDisk(s.B)
				s.Must(s.Stop(s.A, true))
				s.Must(putBack())
				s.Must(s.Start(s.A))
				time.Sleep(sim.Recovery)
				s.AcceptLoss(s.A)
				s.ExpectIn("v", map[int64]byte{0: '3', 4096: '1'})
			})
		})
	}
}

// blockHistories has the values that the first two blocks of each chunk have had, from the last that must survive.
type blockHistories map[int64][]byte

func (h blockHistories) note(from, length int64, b byte, mustSurvive bool) {
	for offset, values := range h {
		if from <= offset && offset < from+length {
			if mustSurvive {
				values = nil
			}
			h[offset] = append(values, b)
		}
	}
}

// changeAtRandom writes, trims and takes snapshots. Each write has the next value.
func (h blockHistories) changeAtRandom(s *sim.Story, r *rand.Rand, value *byte, mustSurvive bool) {
	c, err := s.TryToOpen("v")
	s.Must(err)
	defer c.Disconnect(s.Context())
	for range 12 {
		*value++
		from, length := r.Int64N(14)*sim.MiB, []int64{4096, 8192, sim.MiB, 3 * sim.MiB}[r.IntN(4)]
		switch kind := r.IntN(10); {
		case kind == 0:
			takeSnapshot(s, fmt.Sprint("s", *value))
		case kind < 3:
			s.Must(s.Begin(c, nbdclient.Request{Command: load.Trim, Offset: from, Length: length})())
			h.note(from, length, 0, mustSurvive)
		default:
			s.Must(c.Write(bytes.Repeat([]byte{*value}, int(length)), from))
			h.note(from, length, *value, mustSurvive)
		}
	}
}

// Each block must read as the log left it, or as a later change did. A snapshot from before the drop must read as ever.
func TestSeedsOfSalvages(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
				r, h, value := rand.New(rand.NewPCG(seed, 0)), blockHistories{}, byte(0)
				for chunk := range int64(16) {
					h[chunk*sim.MiB], h[chunk*sim.MiB+4096] = []byte{0}, []byte{0}
				}
				h.changeAtRandom(s, r, &value, true)
				takeSnapshot(s, "before")
				before := map[int64]byte{}
				for offset, values := range h {
					before[offset] = values[0]
				}
				s.Must(s.Stop(s.B, true))
				h.changeAtRandom(s, r, &value, true)
				keeper := s.Deputy()
				s.Must(s.Stop(keeper, true))
				h.changeAtRandom(s, r, &value, false)
				loseRefillsSource(s, keeper, r.Int64N(4*sim.MiB), func() {
					s.Await("the salvage", func() bool { return s.Copied(s.B) > 0 })
					time.Sleep(time.Duration(r.IntN(20)) * time.Millisecond)
					s.Restart(s.B)
				})
				s.ExpectIn("v@before", before)
				c, err := s.TryToOpen("v")
				s.Must(err)
				for offset, values := range h {
					if got := s.ByteAt(c, offset); !slices.Contains(values, got) {
						s.Errorf("the block at %d reads %d, and not one of %d", offset, got, values)
					}
				}
			})
		})
	}
}
