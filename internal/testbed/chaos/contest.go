package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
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
		dialers, random := dialEach(target, name), rand.New(rand.NewPCG(seed, uint64(200+i)))
		c.running.Go(func() {
			for wait.Sleep(c.playing, time.Duration(random.Int64N(int64(contestPause)))) {
				if v, err := beginVisit(c.playing, dialers[random.IntN(len(dialers))], volume); err == nil {
					c.play(ctx, name, v, random)
					v.Close()
				}
			}
		})
	}
	return c
}

// play reads and writes a few blocks. Then it disconnects in order, or crashes.
// One that is impatient crashes as soon as a request is slow, and leaves it under way.
func (c *contest) play(ctx context.Context, name string, v *visit, random *rand.Rand) {
	changesSeen, patience := c.turns(), patience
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
			changesSeen = c.acknowledged(name, changesSeen, cache.outdated)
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
		c.broken = fmt.Errorf("ownership: %s wrote to volume %s, though %s had owned it since that connection was made", name, c.volume.Name(), c.last)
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
