package placement

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"causeway/internal/cluster"
)

func TestARepeatWhoseAnswerHasBeenDroppedDoesNotAct(t *testing.T) {
	f := newFixture(t, 2, 4, 0)
	f.must(create("v", 1))
	deletion := destroy("v")
	deletion.Request = 1
	f.must(deletion)
	f.must(create("v", 1))
	for i := range cluster.Nonce(keptAnswers) {
		f.Apply(&Command{Request: i + 2, Refusal: "no"})
	}
	repeat := func(when string) {
		if f.do(deletion).Err == nil || f.VolumeNamed("v") == nil {
			t.Fatalf("the repeat destroyed a namesake %s", when)
		}
	}
	repeat("at once")
	f.restore(f.Snapshot(), f.disks())
	repeat("after a restore")
}

func TestARepeatAfterARestoreDescribesTheVolumeAsItWas(t *testing.T) {
	for name, since := range map[string]Command{"destroyed": destroy("v"), "grown": {ResizeVolume: &ResizeVolume{Name: "v", Size: 1 << 36}}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 2, 4, 0)
			backup, creation := f.Snapshot(), create("v", 1)
			creation.Request = 7
			first := f.must(creation).Volume
			f.must(since)
			f.restore(backup, f.disks())
			if again := f.must(creation).Volume; !reflect.DeepEqual(again, first) {
				t.Errorf("first %+v, then %+v", first, again)
			}
		})
	}
}

func TestARepeatDuringARestoreDoesNotHideTheFirstOutcome(t *testing.T) {
	f := newFixture(t, 2, 4, 0)
	backup, creation := f.Snapshot(), create("v", 1)
	creation.Request = 7
	first := f.must(creation).Volume
	rebuild := f.beginRestore(backup, f.disks())
	if f.do(creation).Err == nil {
		t.Fatal("a command was taken during the restore")
	}
	f.must(rebuild)
	if again := f.must(creation).Volume; again.ID != first.ID {
		t.Errorf("first %+v, then %+v", first, again)
	}
}

func TestARepeatAfterARestoreLeavesOutTheAccessLists(t *testing.T) {
	for name, since := range map[string]Command{"destroyed": destroy("v"), "changed": {SetAccess: &SetAccess{Name: "v", Writers: []string{"edit2"}}}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 2, 4, 0)
			backup, creation := f.Snapshot(), create("v", 1)
			creation.Request, creation.CreateVolume.Writers = 7, []string{"edit1"}
			f.must(creation)
			f.must(since)
			if again := f.must(creation); again.ListsUnknown || !slices.Equal(again.Volume.Writers, []string{"edit1"}) {
				t.Errorf("before the restore, the repeat got %+v", again)
			}
			f.restore(backup, f.disks())
			if again := f.must(creation); !again.ListsUnknown || again.Volume.Writers != nil {
				t.Errorf("after the restore, the repeat got %+v", again)
			}
		})
	}
}

func TestAKeyServesOneRequest(t *testing.T) {
	f := newFixture(t, 2, 4, 0)
	backup, first, second := f.Snapshot(), create("a", 1), create("b", 1)
	first.Request, first.RequestKey, second.Request, second.RequestKey = 7, 1<<40, 9, 1<<40
	f.must(first)
	expectRefused := func(when string, want error) {
		if err := f.do(second).Err; !errors.Is(err, want) || f.VolumeNamed("b") != nil {
			t.Fatalf("%s, another request under the key got %v", when, err)
		}
	}
	expectRefused("at once", errKeyReused)
	f.restore(backup, f.disks())
	expectRefused("after a restore", errKeyReused)
	f.must(first)
	f.must(destroy("a"))
	for i := range cluster.Nonce(keptAnswers) {
		f.Apply(&Command{Request: i + 100, Refusal: "no"})
	}
	expectRefused("once its answer is dropped", errSpent)
	if err := f.do(first).Err; !errors.Is(err, errSpent) {
		t.Errorf("the late repeat got %v", err)
	}
}
