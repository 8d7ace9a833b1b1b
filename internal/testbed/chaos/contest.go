package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/testbed/history"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

const (
	// contestPause is the longest that a contender rests between two visits, and
	// stepPause between two requests. Visits overlap, and most find the volume free.
	contestPause, stepPause = 2 * time.Second, 200 * time.Millisecond
	// impatience is how long half of the visits wait for an answer.
	impatience = 300 * time.Millisecond
	// contestBlocks lie evenly over the volume, and so over its units.
	contestBlocks = 4
)

// contenders are hosts that the schedules cut off too.
var contenders = []string{"w5", "w6", "w7"}

// cache is what a visit has seen of the blocks, as a mounted file system would remember it.
type cache struct {
	blocks [contestBlocks][]byte
	// doubtful blocks had a write fail, which may land at any time.
	doubtful [contestBlocks]bool
	// outdated says that somebody else has changed a block since the visit saw it.
	outdated bool
}

func (c *cache) read(block int64, content []byte) {
	c.outdated = c.outdated || c.blocks[block] != nil && !c.doubtful[block] && !bytes.Equal(c.blocks[block], content)
	c.blocks[block] = content
}

// contest has several identities take one volume in turn, through any gateway,
// so that the faults meet claims, returns and disconnects under way.
type contest struct {
	volume  *history.Volume
	playing context.Context // it ends before the requests' own, so that none is left in flight
	stop    context.CancelFunc
	running sync.WaitGroup

	mu sync.Mutex
	// holder has had a write acknowledged, and has not begun to disconnect in order since.
	holder string
	// last had the latest write acknowledged, and changes counts how often that was somebody new.
	last    string
	changes int
	broken  error
}

func startContest(ctx context.Context, target Target, volume *history.Volume, seed uint64) *contest {
	c := &contest{volume: volume}
	c.playing, c.stop = context.WithCancel(ctx)
	for i, name := range contenders {
		who := &contender{name: name, random: rand.New(rand.NewPCG(seed, uint64(200+i)))}
		dialers := dialEach(target, name)
		c.running.Go(func() {
			for wait.Sleep(c.playing, time.Duration(who.random.Int64N(int64(contestPause)))) {
				v, err := beginVisitTo(c.playing, dialers[who.random.IntN(len(dialers))], volume, volume.Name()+"/"+name)
				if err != nil {
					continue
				}
				c.play(ctx, who, v)
				v.Close()
				if v.Info().ReadOnly {
					who.seekReadmission(c.playing, target, volume.Name())
				}
			}
		})
	}
	return c
}

// contender is a guest whose tag is its name.
type contender struct {
	name   string
	random *rand.Rand
	// mounted means that it has had a writable export and not disconnected cleanly. It has seen so many changes of writer.
	mounted     bool
	changesSeen int
	// pardoned means that a readmission got no answer, and may yet take effect at any time.
	pardoned bool
}

// seekReadmission unmounts and calls the operator, if that is why the export was read-only.
func (who *contender) seekReadmission(ctx context.Context, target Target, volume string) {
	ctx, cancel := context.WithTimeout(ctx, contestPause)
	defer cancel()
	v, _ := target.Admin().Volume(ctx, volume) // it asks again after its next visit
	for _, identity := range v.Outdated {
		if strings.HasSuffix(identity, "/"+who.name) {
			_, err := target.Admin().Readmit(ctx, volume, identity)
			who.mounted, who.pardoned = false, who.pardoned || err != nil
		}
	}
}

// play reads and writes a few blocks. Then it disconnects in order, or loses its connection.
// One that is impatient gives it up as soon as a request is slow, and leaves that under way.
func (c *contest) play(ctx context.Context, who *contender, v *visit) {
	name, random, patience := who.name, who.random, patience
	if !v.Info().ReadOnly && (!who.mounted || who.pardoned) {
		who.mounted, who.changesSeen = true, c.turns()
	}
	if random.IntN(2) == 0 {
		patience = impatience
	}
	var cache cache
	for range 1 + random.IntN(6) {
		op, block := load.Read, random.Int64N(contestBlocks)
		if !v.Info().ReadOnly && random.IntN(3) > 0 {
			op = load.Write
		}
		waiting, cancel := context.WithTimeout(ctx, patience)
		content, err := v.record(waiting, op, v.Info().Size/cluster.BlockSize/contestBlocks*block*cluster.BlockSize)
		cancel()
		switch {
		case errors.Is(err, nbdclient.ErrClosed):
			return
		case op == load.Write && err == nil:
			cache.blocks[block] = content
			who.changesSeen = c.acknowledged(name, who.changesSeen, cache.outdated)
		case op == load.Write:
			cache.doubtful[block] = true
		case err == nil:
			cache.read(block, content)
		}
		wait.Sleep(ctx, time.Duration(random.Int64N(int64(stepPause))))
	}
	if random.IntN(4) == 0 {
		return
	}
	// A returning holder's disconnect may free the volume, even if this visit wrote nothing.
	c.mu.Lock()
	if c.holder == name && !v.Info().ReadOnly {
		c.holder = ""
	}
	c.mu.Unlock()
	who.mounted = who.mounted && v.Info().ReadOnly
	v.leave(ctx)
}

// acknowledged judges a write by a visit that has seen so many changes of writer, and returns their number now.
func (c *contest) acknowledged(name string, changesSeen int, outdated bool) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.broken != nil:
	case c.holder != "" && c.holder != name:
		c.broken = fmt.Errorf("ownership: %s wrote to volume %s, though %s had not disconnected in order", name, c.volume.Name(), c.holder)
	case c.changes != changesSeen:
		c.broken = fmt.Errorf("ownership: %s wrote to volume %s, though %s had owned it since that guest mounted it", name, c.volume.Name(), c.last)
	case outdated:
		c.broken = fmt.Errorf("ownership: %s wrote to volume %s, though another write had landed on a block since it read it", name, c.volume.Name())
	}
	if c.last != name {
		c.changes++
	}
	c.holder, c.last = name, name
	return c.changes
}

func (c *contest) turns() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.changes
}

// checkChangesHands fails if the volume is stuck with an owner, or with none, though the cluster serves.
func (c *contest) checkChangesHands(ctx context.Context) error {
	const limit = 4 * recovery // a contender may wait out a hung connection, and then be unlucky
	for before, end := c.turns(), time.Now().Add(limit); c.turns() == before; {
		if time.Until(end) < 0 || !wait.Sleep(ctx, 100*time.Millisecond) {
			return fmt.Errorf("ownership: volume %s did not change hands in %v, though %v all wanted it", c.volume.Name(), limit, contenders)
		}
	}
	return nil
}

// end stops the contest, and returns the first rule that it saw broken.
func (c *contest) end() error {
	c.stop()
	c.running.Wait()
	return c.broken
}
