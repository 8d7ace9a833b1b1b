package placement

import (
	"reflect"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/testbed/known"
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

func TestARepeatAfterARestoreHasTheAccessListsAsTheyWere(t *testing.T) {
	f := newFixture(t, 2, 4, 0)
	backup, creation := f.Snapshot(), create("v", 1)
	creation.Request, creation.CreateVolume.Writers = 7, []string{"edit1"}
	f.must(creation)
	f.must(destroy("v"))
	f.restore(backup, f.disks())
	known.Bug(t, known.Always, len(f.must(creation).Volume.Writers) == 0, "the repeat's answer has no writers")
}
