package operators

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// fate is what becomes of a server.
type fate string

const (
	runs      fate = "runs"
	restarts  fate = "restarts"
	dies      fate = "dies"
	isEmptied fate = "is emptied"
	// isReverted puts back a disk from before the last logged write.
	isReverted fate = "is reverted"
)

// restFate is what becomes of all other nodes.
type restFate string

const (
	restRuns restFate = "runs"
	powerCut restFate = "loses power"
	// restored also loses the managers' disks. They are restored without the disks that are gone.
	restored restFate = "is restored"
)

// disaster strikes a unit whose secondary has '1', and is stopped. Its primary and its deputy have '2' and then '3'.
// If the deputy is dismissed, the primary alone has '4'.
type disaster struct {
	primary, dropped, deputy fate
	dismissed                bool
	rest                     restFate
}

func (d disaster) String() string {
	return fmt.Sprintf("primary %s, copy %s, deputy %s, dismissed %v, the rest %s", d.primary, d.dropped, d.deputy, d.dismissed, d.rest)
}

func (f fate) keepsDisk() bool { return f == runs || f == restarts }

// leavesNoTrace reports whether no node is left that knows of the last write, which is a known issue of reverted disks.
func (d disaster) leavesNoTrace() bool {
	return d.primary == isReverted && d.dismissed && d.rest == restored
}

// best returns the last write, and the latest that the disks which are left can give together. That is Failing if they have no copy.
func (d disaster) best() (last, left byte) {
	if last = '3'; d.dismissed {
		last = '4'
	}
	switch {
	case d.primary.keepsDisk():
		return last, last
	case d.deputy.keepsDisk() && (d.dropped.keepsDisk() || d.primary == isReverted):
		return last, '3'
	case d.primary == isReverted:
		return last, '2'
	case d.dropped.keepsDisk():
		return last, '1'
	}
	return last, sim.Failing
}

// strike returns the servers that are gone for good.
func (d disaster) strike(s *sim.Story) (dead []string) {
	restore := s.BackUp()
	s.WriteTo("v", map[int64]byte{0: '1'})
	s.Must(s.Stop(s.B, true))
	s.WriteTo("v", map[int64]byte{0: '2'})
	deputy := s.Deputy()
	revert, err := s.CopyDisk(s.A)
	s.Must(err)
	if s.WriteTo("v", map[int64]byte{0: '3'}); d.dismissed {
		s.Restart(deputy)
		s.WriteTo("v", map[int64]byte{0: '4'})
	}
	time.Sleep(3 * time.Second)

	fates, stopped := map[string]fate{s.A: d.primary, s.B: d.dropped, deputy: d.deputy}, []string{s.B}
	for _, name := range s.Names {
		if f, struck := fates[name]; name != s.B && (d.rest != restRuns || struck && f != runs) {
			s.Must(s.Stop(name, true))
			stopped = append(stopped, name)
		}
	}
	var emptied []string
	for _, name := range stopped {
		switch fates[name] {
		case dies:
			dead = append(dead, name)
			continue
		case isEmptied:
			s.Must(s.Wipe(name))
			emptied = append(emptied, name)
		case isReverted:
			s.Must(revert())
		}
		if d.rest != restored {
			s.Must(s.Start(name))
		}
	}
	if d.rest == restored {
		restore(true, dead...)
		s.FinishRestore(append(emptied, dead...)...)
	}
	return dead
}

var (
	giveUpIfGone = regexp.MustCompile("gone for good, (?:run )?`(causeway node disk-lost (\\w+))`")
	acceptAny    = "accept the loss on any working server"
)

// nextCommand returns what an operator would run who can bring no dead server back, and has only a wait's words.
func nextCommand(s *sim.Story, w admin.Wait, dead []string) string {
	if w.Command != "" {
		return w.Command
	}
	for _, match := range giveUpIfGone.FindAllStringSubmatch(w.Reason, -1) {
		if slices.Contains(dead, match[2]) {
			return match[1]
		}
	}
	if strings.Contains(w.Reason, acceptAny) {
		return "causeway node accept-loss " + s.Besides("s", dead...)[0]
	}
	return ""
}

// followAdvice goes on until no unit waits. It returns what the accepted losses said of themselves.
func followAdvice(s *sim.Story, dead []string) (losses []string) {
	for range 5 {
		time.Sleep(20 * time.Second)
		waits := s.Status().Waits
		if len(waits) == 0 {
			return losses
		}
		command := nextCommand(s, waits[0], dead)
		s.Logf("%s -> %s", waits[0].Reason, command)
		switch words := strings.Fields(command); {
		case len(words) == 4 && words[2] == "disk-lost":
			s.GiveUpDisk(words[3])
		case len(words) == 4 && words[2] == "accept-loss":
			risks, err := s.Admin().Stuck(s.Context(), words[3])
			if s.Must(err); len(risks) != 1 {
				s.Fatalf("%s lists %+v", command, risks)
			}
			losses = append(losses, risks[0].Loss)
			s.AcceptLoss(words[3])
		default:
			s.Fatal("that gives an operator nothing to do")
		}
	}
	s.Fatalf("the unit still waits: %+v", s.Status().Waits)
	return nil
}

func allDisasters() (all []disaster) {
	for _, primary := range []fate{restarts, dies, isEmptied, isReverted} {
		for _, dropped := range []fate{restarts, dies, isEmptied} {
			for _, deputy := range []fate{runs, restarts, dies, isEmptied} {
				for _, dismissed := range []bool{false, true} {
					for _, rest := range []restFate{restRuns, powerCut, restored} {
						if d := (disaster{primary, dropped, deputy, dismissed, rest}); (deputy != runs || rest == restRuns) && !d.leavesNoTrace() {
							all = append(all, d)
						}
					}
				}
			}
		}
	}
	return all
}

// The advice must end the wait, keep all that the disks still have, and lose nothing without having said so.
// One disaster in thirteen is played, and with CAUSEWAY_ALL_DISASTERS set, each.
func TestFollowingTheAdviceOfStatusLosesNoMoreThanItMust(t *testing.T) {
	t.Parallel()
	for i, d := range allDisasters() {
		if i%13 != 0 && os.Getenv("CAUSEWAY_ALL_DISASTERS") == "" {
			continue
		}
		t.Run(d.String(), func(t *testing.T) {
			sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
				losses := followAdvice(s, d.strike(s))
				c, err := s.TryToOpen("v")
				s.Must(err)
				got := s.ByteAt(c, 0)
				last, left := d.best()
				if got != left {
					s.Errorf("the block reads %q, and the disks had %q, after %q", got, left, losses)
				}
				if got != last && len(losses) == 0 {
					s.Error("no loss was accepted")
				}
			})
		})
	}
}

func TestARevertedPrimaryTakesAClosedLogBeforeItIsAccepted(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		followAdvice(s, disaster{isReverted, isEmptied, runs, true, restRuns}.strike(s))
		s.ExpectIn("v", map[int64]byte{0: '3'})
	})
}
