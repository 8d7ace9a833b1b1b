package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
)

// Two runs of one backup make different manifests if the base goes in between. Once one is stored, a sweep frees what only
// the other names. So the other must not replace it, however late it arrives.
//
// Most places see to that. Where one cannot, a run stores its manifest as a proposal before it looks whether the backup is
// still unfinished. A sweep that finds the backup whole then finds every manifest that may yet arrive, and guards them all.

// commit stores a manifest, unless another run has, and returns the whole backup.
func (a *Archive) commit(ctx context.Context, manifest *record) (Backup, error) {
	data, err := manifest.encode()
	if err != nil {
		return Backup{}, err
	}
	if err := a.checkPresent(ctx, describe(manifest, Unfinished)); err != nil {
		return Backup{}, err
	}
	proposal := a.recordKey(manifest.ID, "-"+randomWord()+proposalSuffix)
	if manifest.Base != "" { // otherwise it names only the backup's own objects, which no sweep frees
		if err := a.propose(ctx, proposal, data); err != nil {
			return Backup{}, err
		}
	}
	stored, err := a.load(ctx, manifest.ID, nil)
	if err == nil && stored.State == Unfinished {
		if _, err := a.putNew(ctx, a.recordKey(manifest.ID, manifestSuffix), data); err != nil {
			return Backup{}, err
		}
		stored, err = a.load(ctx, manifest.ID, nil)
	} else {
		_ = a.remove(ctx, proposal) // or else it goes with its backup
	}
	err = cmp.Or(err, stored.doubt)
	if err == nil && stored.State != Whole {
		err = fmt.Errorf("the backup is %s (%s)", stored.State, strings.Join(stored.Faults, "; "))
	}
	return stored, err
}

// propose leaves a proposal only in a place that lets a second one of its name replace it.
func (a *Archive) propose(ctx context.Context, key string, manifest []byte) error {
	if err := a.put(ctx, key, manifest); err != nil {
		return err
	}
	replaced, err := a.putNew(ctx, key, manifest)
	if err == nil && !replaced {
		_ = a.remove(ctx, key) // or else it goes with its backup
	}
	return err
}

func (a *Archive) putNew(ctx context.Context, key string, data []byte) (stored bool, _ error) {
	err := a.place.PutNew(ctx, key, data)
	if errors.Is(err, fs.ErrExist) {
		return false, nil
	}
	return err == nil, a.stored(key, err)
}
