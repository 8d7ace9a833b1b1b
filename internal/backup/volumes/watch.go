package volumes

import (
	"context"
	"time"

	"causeway/internal/backup"
	"causeway/internal/control/admin"
)

// Watch tells a cluster of one volume's backups to one place, so that it can raise the alarm. It needs only the managers.
// It takes no heed of a cluster that is too old for some piece of news.
type Watch struct {
	admin  *admin.Client
	volume admin.Volume
	place  string
}

// NewWatch takes the volume that now has a name, and the place's canonical address.
func NewWatch(ctx context.Context, managers *admin.Client, volume, place string) (*Watch, error) {
	v, err := managers.Volume(ctx, volume)
	return &Watch{managers, v, place}, err
}

// Expect says how old the latest backup may be.
func (w *Watch) Expect(ctx context.Context, within time.Duration) error {
	_, err := w.admin.ExpectBackups(ctx, admin.BackupExpectation{Volumes: []string{w.volume.Name}, Place: w.place, WithinSeconds: within.Seconds()})
	return logged(err)
}

// Made reports a whole backup.
func (w *Watch) Made(ctx context.Context, b backup.Backup) error {
	if b.Snapshot.Taken.IsZero() { // a restore of the managers has forgotten how old the snapshot is
		return nil
	}
	return told(w.admin.NoteBackup(ctx, admin.BackupOutcome{Volume: w.volume.ID, Place: w.place, Taken: b.Snapshot.Taken}))
}

// Failed reports why a command has failed.
func (w *Watch) Failed(ctx context.Context, failure error) error {
	return told(w.admin.NoteBackup(ctx, admin.BackupOutcome{Volume: w.volume.ID, Place: w.place, Failure: failure.Error()}))
}

// Knows reports whether the cluster has been told of the place before. A copy of a place is none of its business.
func (w *Watch) Knows(ctx context.Context) (bool, error) {
	states, err := w.admin.VolumeBackups(ctx, w.volume.Name)
	for _, s := range states {
		if s.Place == w.place {
			return true, nil
		}
	}
	return false, err
}

// Survey reports what the place has now. Unless emptied is set, a place with no backup at all is taken to be away.
func (w *Watch) Survey(ctx context.Context, in *backup.Archive, emptied bool) error {
	status, err := w.admin.Status(ctx)
	if err != nil {
		return err
	}
	s, err := in.Survey(ctx, backup.Origin{Cluster: status.Cluster, VolumeID: w.volume.ID})
	if err != nil || s.Empty && !emptied {
		return err
	}
	return told(w.admin.SurveyBackups(ctx, admin.BackupSurvey{Volume: w.volume.ID, Place: w.place, Taken: s.Latest, Damaged: s.Damaged}))
}

func told(_ admin.Done, err error) error {
	if admin.IsUnknownOperation(err) {
		return nil
	}
	return logged(err)
}
