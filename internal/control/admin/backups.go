package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

var (
	opVolumeBackups = op[named, []BackupState]{"volume-backups", question}
	opExpectBackups = op[BackupExpectation, Done]{"expect-backups", command}
	opNoteBackup    = op[BackupOutcome, Done]{"note-backup", command}
	opSurveyBackups = op[BackupSurvey, Done]{"survey-backups", command}
)

// BackupExpectation says how old some volumes' latest backups may be.
type BackupExpectation struct {
	Volumes []string `json:"volumes"`
	// Place is a directory's whole path, or s3://BUCKET/PREFIX. If it is empty, a backup to any place counts.
	Place string `json:"place"`
	// WithinSeconds is at least 1, unless None is set.
	WithinSeconds float64 `json:"within_seconds"`
	// None forgets that place's expectation, last backup and failure, or with no Place, those of every place.
	None bool `json:"none"`
}

// BackupOutcome is how one run of `backup create` ended. It has either Taken or Failure.
type BackupOutcome struct {
	Volume cluster.VolumeID `json:"volume_id"`
	Place  string           `json:"place"`
	// Taken is the time of the whole backup's snapshot.
	Taken   time.Time `json:"taken,omitzero"`
	Failure string    `json:"failure,omitempty"`
}

// BackupSurvey is what a place has of a volume's backups, as a command that has just checked or changed it has found.
type BackupSurvey struct {
	Volume cluster.VolumeID `json:"volume_id"`
	Place  string           `json:"place"`
	// Taken is the time of the latest whole backup's snapshot. It is absent if none is whole.
	Taken time.Time `json:"taken,omitzero"`
	// Damaged counts the backups that are known not to restore in full.
	Damaged int `json:"damaged"`
}

// BackupState is what the cluster has been told of a volume's backups to one place.
type BackupState struct {
	Volume string `json:"volume"`
	// Place is empty for an expectation that a backup to any place meets.
	Place string `json:"place"`
	// Taken is the time of the latest whole backup's snapshot.
	Taken time.Time `json:"taken,omitzero"`
	// WithinSeconds is how old that may be, or zero if no backup is expected. The first is due that long after it was asked for.
	WithinSeconds float64 `json:"within_seconds"`
	Overdue       bool    `json:"overdue"`
	// Failure is why the last attempt failed, if it did, and Failed is when. Failing is set for two days from then.
	Failure string    `json:"failure,omitempty"`
	Failed  time.Time `json:"failed,omitzero"`
	Failing bool      `json:"failing"`
	// Damaged counts the backups there that are known not to restore in full.
	Damaged int `json:"damaged"`
}

// BackupCounts sums up the backups of all volumes.
type BackupCounts struct {
	// Expected counts the volumes that are to be backed up, Overdue those of them that are late, and Failing those whose last attempt failed.
	Expected int `json:"expected"`
	Overdue  int `json:"overdue"`
	Failing  int `json:"failing"`
	// Damaged counts the volumes that have a damaged backup.
	Damaged int `json:"damaged"`
	// OverdueVolumes, FailingVolumes and DamagedVolumes hold the first few.
	OverdueVolumes []string `json:"overdue_volumes,omitempty"`
	FailingVolumes []string `json:"failing_volumes,omitempty"`
	DamagedVolumes []string `json:"damaged_volumes,omitempty"`
}

// VolumeBackups lists what the cluster knows of the backups of one volume, or with no name, of all that are not in the trash.
func (c *Client) VolumeBackups(ctx context.Context, volume string) ([]BackupState, error) {
	return do(ctx, c, opVolumeBackups, named{volume})
}

// ExpectBackups has Status and the metrics name some volumes whenever their latest backups are too old.
func (c *Client) ExpectBackups(ctx context.Context, e BackupExpectation) (Done, error) {
	return do(ctx, c, opExpectBackups, e)
}

// NoteBackup tells the cluster how a backup ended.
func (c *Client) NoteBackup(ctx context.Context, o BackupOutcome) (Done, error) {
	o.Failure = fmt.Sprintf("%.*s", maxBackupFailure, o.Failure)
	return do(ctx, c, opNoteBackup, o)
}

// SurveyBackups tells the cluster what a place has now. Until the upgrade to level 9 is finished, it does nothing.
func (c *Client) SurveyBackups(ctx context.Context, survey BackupSurvey) (Done, error) {
	return do(ctx, c, opSurveyBackups, survey)
}

const (
	// maxBackupFailure bounds the characters of a failure that the log keeps.
	maxBackupFailure = 400
	// failuresNotedFor outlasts a nightly timer's period. It ends the note on a place that was only mistyped.
	failuresNotedFor = 48 * time.Hour
	maxBackupWithin  = 400 * 24 * time.Hour
)

func (s *Service) handleBackups() {
	view(s, opVolumeBackups, func(state *placement.State, n named) ([]BackupState, error) {
		if n.Name == "" {
			return list(allBackupStates(state)), nil
		}
		v, err := findVolume(state, n.Name)
		return list(backupStates(state, &v, time.Now())), err
	})
	handle(s, opExpectBackups, s.expectBackups)
	handle(s, opNoteBackup, s.noteBackup)
	handle(s, opSurveyBackups, s.surveyBackups)
}

func (s *Service) expectBackups(ctx context.Context, c Call, e BackupExpectation) (_ Done, err error) {
	inRange := e.WithinSeconds >= 1 && e.WithinSeconds <= maxBackupWithin.Seconds()
	if e.None && e.WithinSeconds != 0 || !e.None && !inRange {
		return Done{}, errorf(Invalid, "say how old the latest backup may be, from 1s to 400d, or else that none is expected")
	}
	if first, found := s.answered(c); found {
		return Done{first.Epoch}, first.Err
	}
	within := time.Duration(e.WithinSeconds * float64(time.Second))
	var news []placement.BackupNews
	s.manager.View(func(state *placement.State) {
		for _, name := range e.Volumes {
			var v cluster.Volume
			if v, err = findVolume(state, name); err != nil {
				return
			}
			news = append(news, placement.BackupNews{Volume: v.ID, Place: e.Place, Within: &within})
		}
	})
	if err != nil {
		return Done{}, err
	}
	result, err := s.commit(ctx, c, placement.Command{Backups: news})
	return Done{result.Epoch}, err
}

func (s *Service) noteBackup(ctx context.Context, c Call, o BackupOutcome) (Done, error) {
	if o.Place == "" || o.Taken.IsZero() == (o.Failure == "") {
		return Done{}, errorf(Invalid, "%s needs a place, and either taken or failure: see docs/api.md", c.Op)
	}
	news := placement.BackupNews{Volume: o.Volume, Place: o.Place, Taken: notInFuture(o.Taken), Failure: fmt.Sprintf("%.*s", maxBackupFailure, o.Failure)}
	result, err := s.commit(ctx, c, placement.Command{Backups: []placement.BackupNews{news}})
	return Done{result.Epoch}, err
}

func (s *Service) surveyBackups(ctx context.Context, c Call, survey BackupSurvey) (Done, error) {
	if survey.Place == "" || survey.Damaged < 0 {
		return Done{}, errorf(Invalid, "%s needs a place, and a count of 0 or more: see docs/api.md", c.Op)
	}
	news := placement.BackupNews{Volume: survey.Volume, Place: survey.Place, Taken: notInFuture(survey.Taken), Damaged: &survey.Damaged}
	var isNews bool
	s.manager.View(func(state *placement.State) {
		isNews = state.Level() >= 9 && !slices.ContainsFunc(state.Backups(news.Volume), func(p placement.BackupPlace) bool {
			return p.Place == news.Place && p.Taken == news.Taken && p.Damaged == survey.Damaged
		})
	})
	if !isNews {
		return s.done(nil)
	}
	result, err := s.commit(ctx, c, placement.Command{Backups: []placement.BackupNews{news}})
	return Done{result.Epoch}, err
}

// notInFuture returns a snapshot's time as the log keeps it. A time to come would hide every later miss.
func notInFuture(taken time.Time) int64 {
	if taken.IsZero() {
		return 0
	}
	return min(taken.UnixNano(), time.Now().UnixNano())
}

func allBackupStates(state *placement.State) (all []BackupState) {
	now := time.Now()
	for v := range state.EachVolume() {
		all = append(all, backupStates(state, v, now)...)
	}
	slices.SortStableFunc(all, func(a, b BackupState) int { return compareNames(a.Volume, b.Volume) })
	return all
}

func backupStates(state *placement.State, v *cluster.Volume, now time.Time) (states []BackupState) {
	places := state.Backups(v.ID)
	for _, p := range places {
		if p.Place == "" {
			for _, other := range places {
				p.Taken = max(p.Taken, other.Taken)
			}
		}
		countsFrom := p.Taken
		if countsFrom == 0 {
			countsFrom = p.Expected
		}
		states = append(states, BackupState{
			Volume: v.Name, Place: p.Place, Taken: timeOfDay(p.Taken), WithinSeconds: p.Within.Seconds(),
			Overdue: p.Within > 0 && now.Sub(timeOfDay(countsFrom)) > p.Within,
			Failure: p.Failure, Failed: timeOfDay(p.Failed), Failing: p.Failure != "" && now.Sub(timeOfDay(p.Failed)) < failuresNotedFor,
			Damaged: p.Damaged,
		})
	}
	return states
}

func (s *Status) noteBackups(state *placement.State) {
	all := allBackupStates(state)
	volumesThat := func(holds func(BackupState) bool) []string {
		matching := slices.DeleteFunc(slices.Clone(all), func(b BackupState) bool { return !holds(b) })
		return slices.Compact(each(matching, func(b BackupState) string { return b.Volume }))
	}
	overdue := volumesThat(func(b BackupState) bool { return b.Overdue })
	failing := volumesThat(func(b BackupState) bool { return b.Failing })
	damaged := volumesThat(func(b BackupState) bool { return b.Damaged > 0 })
	s.Backups = BackupCounts{Expected: len(volumesThat(func(b BackupState) bool { return b.WithinSeconds > 0 })),
		Overdue: len(overdue), Failing: len(failing), Damaged: len(damaged),
		OverdueVolumes: first(overdue), FailingVolumes: first(failing), DamagedVolumes: first(damaged)}
	if len(overdue) > 0 {
		s.Notes = append(s.Notes, "A backup is overdue for "+someOf(overdue)+": see `causeway backup status`, and check the host that makes them.")
	}
	if len(failing) > 0 {
		s.Notes = append(s.Notes, "The last backup failed for "+someOf(failing)+": `causeway backup status` says why.")
	}
	if len(damaged) > 0 {
		s.Notes = append(s.Notes, "A backup is damaged for "+someOf(damaged)+": see `causeway backup status`, and check the disk or bucket that has it.")
	}
}
