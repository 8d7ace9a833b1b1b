package backup

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"
)

// A timer cannot wait for weeks, since each boot begins its delay afresh, and it does not repeat a run that a shutdown has cut short.
// So the timer runs daily, and the place has the time of the last verification that ended: an empty object, named by its Unix second.

func (a *Archive) verifiedDir() string { return a.volume + "/verified" }

// NextVerification returns when the volume is due, if it is to be verified once in each period. That is zero if it never was.
// Each volume's periods begin at a time of their own, so that the volumes are not all read on one day.
func (a *Archive) NextVerification(ctx context.Context, period time.Duration, now time.Time) (next time.Time, _ error) {
	names, err := list(ctx, a.place, a.verifiedDir())
	shift := time.Duration(xxh3.HashString(a.volume) % uint64(period))
	for name := range names {
		second, err := strconv.ParseInt(name, 10, 64)
		if err != nil || second > now.Unix() { // a clock that was wrong must not put off the next
			continue
		}
		if due := time.Unix(second, 0).Add(-shift).Truncate(period).Add(shift).Add(period); due.After(next) {
			next = due
		}
	}
	return next, err
}

// NoteVerified records that a verification of all the volume's backups, which began at some time, has ended.
func (a *Archive) NoteVerified(ctx context.Context, began time.Time) error {
	earlier, err := list(ctx, a.place, a.verifiedDir())
	if err != nil {
		return err
	}
	own := fmt.Sprint(began.Unix())
	if err := a.put(ctx, a.verifiedDir()+"/"+own, nil); err != nil {
		return err
	}
	delete(earlier, own)
	for name := range earlier {
		if err := a.remove(ctx, a.verifiedDir()+"/"+name); err != nil {
			return err
		}
	}
	return nil
}
