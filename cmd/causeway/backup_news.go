package main

import (
	"cmp"
	"context"
	"time"

	"causeway/internal/backup/place"
	"causeway/internal/backup/volumes"
	"causeway/internal/base/wait"
)

// This file has how the commands on a place tell the cluster what they have done and found.

// newsPatience bounds the wait for a cluster that a command does not need, or whose command has been interrupted.
const newsPatience = 5 * time.Second

func (a *app) backupWatch(ctx context.Context, r *backupRun, volume string) (*volumes.Watch, error) {
	name, err := place.Canonical(r.address)
	if err != nil {
		return nil, err
	}
	managers, err := a.client()
	if err != nil {
		return nil, err
	}
	return volumes.NewWatch(ctx, managers, volume, name)
}

// tell gives news to the cluster, even after an interruption. A failure is only noted.
func (a *app) tell(ctx context.Context, news func(context.Context) error) {
	telling, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() {
		wait.Sleep(telling, newsPatience)
		cancel()
	})()
	if err := news(telling); err != nil {
		a.notef("The cluster has not been told how this ended: %v.\n", err)
	}
}

// knownWatch returns nil unless --dir names a cluster that answers, and that has been told of the volume's backups to the place.
// After one silence it asks no more.
func (a *app) knownWatch(ctx context.Context, r *backupRun, volume string) *volumes.Watch {
	if r.clusterIsSilent {
		return nil
	}
	asking, cancel := context.WithTimeout(context.WithoutCancel(ctx), newsPatience)
	defer cancel()
	watch, err := a.backupWatch(asking, r, volume)
	known := false
	if err == nil {
		known, _ = watch.Knows(asking)
	}
	if r.clusterIsSilent = asking.Err() != nil; r.clusterIsSilent {
		a.notef("The cluster has not been told how this ended, since its managers do not answer.\n")
	}
	if !known {
		return nil
	}
	return watch
}

// tellOfPlace tells a cluster that watches the place what that now has of a volume. emptied says that this command has deleted a backup.
// A failure, if given, is reported as that of the volume's last backup.
func (a *app) tellOfPlace(ctx context.Context, r *backupRun, volume string, emptied bool, failure error) {
	archive, err := r.archiveOf(volume)
	watch := a.knownWatch(ctx, r, volume)
	if err != nil || watch == nil {
		return
	}
	a.tell(ctx, func(ctx context.Context) (untold error) {
		if failure != nil {
			untold = watch.Failed(ctx, failure)
		}
		return cmp.Or(untold, watch.Survey(ctx, archive, emptied))
	})
}
