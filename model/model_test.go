// Package model checks the SPIN models of a unit's protocol and of a volume's owner.
package model

import (
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// TestModel searches every state of four epochs, and checks that the search
// finds an error when any one defence is taken out.
func TestModel(t *testing.T) {
	search(t, "unit.pml", "EPOCHS=4", []string{"WHOLE"}, []string{"NO_CONFIRM", "NO_RENEW", "NO_JOINED", "NO_TRUST", "NO_CAS", "NO_CLOSE"})
}

// TestReceiptsModel checks that receipts and floors raise no false alarm. Four epochs take minutes.
func TestReceiptsModel(t *testing.T) {
	search(t, "unit.pml", "EPOCHS=3", []string{"RECEIPTS"}, []string{"RECEIPTS,NO_SINCE", "RECEIPTS,EARLY_FLOOR"})
}

// TestRewindModel checks a log that loses its end. With a restart too, the search takes half a minute.
func TestRewindModel(t *testing.T) {
	const rewind = "REWIND,WRITES=1,RESTARTS=0"
	search(t, "unit.pml", "EPOCHS=4", []string{rewind}, []string{rewind + ",NO_NOMINEES", rewind + ",ACK_HELD"})
}

// TestCopiesModel searches three epochs of a unit with three copies. Four take minutes.
func TestCopiesModel(t *testing.T) {
	const moves = "MOVES,RESTARTS=0"
	search(t, "copies.pml", "EPOCHS=3", []string{"WHOLE", "OLD_DISK", "ONE_FAULT", moves}, []string{
		"ACK_TWO", "CONFIRM_ONE", "NO_CLOSE", "NO_CAS", "TAIL_GAP", "TAIL_SKIPS_FENCE", "SERVE_EARLY", "NO_RENEW",
		"OLD_DISK,NO_TRUST", "OLD_DISK,UNTRUSTED_DROPS", "ONE_FAULT,NO_TAIL", "ONE_FAULT,NO_LEAD", "ONE_FAULT,NO_RESIGN",
		moves + ",SEE_MOVE",
		"HEDGE_ANY_EPOCH", "HEDGE_UNAGREED", "HEDGE_NO_FENCE", "HEDGE_UNAGREED_FENCE", "OLD_DISK,HEDGE_UNTRUSTED",
		moves + ",HEDGE_ANY_COPY", "SEE_HEDGE",
	})
}

// TestStandingModel checks the managers' word that a record stands, on which hedged reads rest.
func TestStandingModel(t *testing.T) {
	search(t, "standing.pml", "ADDED=2", []string{"WHOLE"}, []string{
		"ONE_MANAGER", "APPLIED_ONLY", "ANY_ROSTER", "ANY_PROCESS", "NO_UNHEARD", "NO_JOINED", "LATE_COMPANY", "GATEWAY_ASKS",
		"SEE_READ", "SEE_READ_AFTER_GAP",
	})
}

// TestRestartRuleModel reverts two of three disks. With three restarts, it searches one epoch less.
func TestRestartRuleModel(t *testing.T) {
	const twoOld = "OLD_DISK,TWO_OLD,CHANGES=1"
	search(t, "copies.pml", "EPOCHS=3", []string{twoOld + ",RESTARTS=2"}, []string{twoOld + ",RESTARTS=2,TWO_VOUCH"})
	search(t, "copies.pml", "EPOCHS=2", []string{twoOld + ",RESTARTS=3"}, nil)
}

// TestRoundsModel checks the rounds with the managers against copies that are reverted.
func TestRoundsModel(t *testing.T) {
	search(t, "rounds.pml", "WRITES=2", []string{"WHOLE", "MEMORY,SEE_STOP", "MEMORY,OWNER", "DISKS", "DISKS,OWNER"}, []string{
		"MEMORY,NO_ASK", "MEMORY,NO_TELL", "MEMORY,NO_SALT", "MEMORY,NO_FOLLOWS", "MEMORY,NO_SECOND_ROUND", "MEMORY,NO_LIMIT",
		"MEMORY,SEE_STOP,NO_CHECK", "DISKS,NO_TELL", "DISKS,NO_WRITE_BACK",
		"DISKS,OWNER,OWN_WRITE_IGNORED", "DISKS,OWNER,LATER_WRITE_IGNORED", "MEMORY,SEE_TAKEOVER", "MEMORY,OWNER,SEE_INFORMED",
	})
	search(t, "rounds.pml", "WRITES=3", []string{"MEMORY,TOGETHER"}, nil)
}

// TestRoundsOfThreeModel has three copies, or three managers. With two writers and a drop, the wider searches take minutes.
func TestRoundsOfThreeModel(t *testing.T) {
	search(t, "rounds.pml", "COPIES=3", []string{"WHOLE", "MEMORY,OWNER", "MEMORY,SURVIVOR=0"}, []string{"MEMORY,NO_SECOND_ROUND"})
	search(t, "rounds.pml", "MANAGERS=3", []string{"MEMORY,TOGETHER,OWNER"}, []string{"MEMORY,TOGETHER,ANY_ANSWER_IS_FOLLOWED"})
}

// TestLateRoundsModel lets requests go on without the managers. With two writers and a drop, a whole search takes minutes.
func TestLateRoundsModel(t *testing.T) {
	search(t, "rounds.pml", "LATE", []string{"OWNER", "MEMORY,OWNER", "DISKS,OWNER", "MEMORY,TOGETHER", "MEMORY,OWNER,COPIES=3"},
		[]string{"MEMORY,TOGETHER,SEE_UNTOLD", "MEMORY,SURVIVOR=1,NO_OVERTAKEN"})
}

// TestDeputyModel checks drops, returns, the deputy and relief. A whole search of five epochs, or of three copies, takes minutes.
func TestDeputyModel(t *testing.T) {
	search(t, "deputy.pml", "EPOCHS=4", []string{"WHOLE"}, []string{
		"NO_CAS", "NO_CLOSE", "ANY_HEAD", "NOT_REQUIRED", "EARLY_REJOIN", "LETS_GO", "SKIPS_DEPUTY", "NO_TAIL", "NO_CONFIRM",
		"NAMED_LATE", "STAYS_OPEN", "FORKED_RELIEF", "FOLLOWS_AFTER_ASKING", "REOPENS", "TRUSTS_RESTARTED",
		"SEE_CATCH_UP", "SEE_RELIEF", "COPIES=3,RESTARTS=0,RETURN_FREES_DEPUTY", "COPIES=3,ANY_STALE_COPY",
	})
}

// TestDeputyGapModel has the managers' log lose a relief or a dismissal.
func TestDeputyGapModel(t *testing.T) {
	const gap = "GAP,CHANGES=1"
	search(t, "deputy.pml", "EPOCHS=4", []string{gap}, []string{
		gap + ",RELIEVES_UNHEARD", gap + ",DISMISSES_UNHEARD", gap + ",RENEWS_PAST_GAP", gap + ",FORGETS_RELIEF",
	})
}

// TestDeputyOperatorModel has an operator give up a primary that is unheard.
func TestDeputyOperatorModel(t *testing.T) {
	const word = "GAP,OPERATOR,CHANGES=1"
	search(t, "deputy.pml", "EPOCHS=5", []string{word}, []string{word + ",SKIPS_FLOOR", word + ",TRUSTS_LIVING_DEPUTY"})
}

// TestGateModel checks that the dropped copy can take the deputy's log at every instant.
func TestGateModel(t *testing.T) {
	search(t, "deputy.pml", "EPOCHS=4", []string{"GATE"}, []string{
		"GATE,STORES_AT_ONCE", "GATE,STORES_WHEN_DEPOSED", "GATE,DEPUTY_STAYS_HEIR", "GATE,NO_RESUME", "GATE,REFILLS",
		"GATE,LEADS_UNENTERED", "GATE,RETURNS_UNLISTED", "GATE,WITHDRAWS_EARLY", "GATE,TAKES_NO_TAIL", "GATE,NOTES_ANY_DROP",
		"GATE,ANSWERS_UNSYNCED", "GATE,RESTARTED_TAKES_OVER",
	})
}

// TestShedModel checks the proposed rules for dropping a unit's archived blocks. Two blocks take a minute.
func TestShedModel(t *testing.T) {
	search(t, "shed.pml", "BLOCKS=1", []string{"WHOLE"}, []string{
		"NO_DIRECT", "NO_MERGING", "UNNAMED_REPLY", "UNNAMED_FILL", "UNNAMED_SHED", "NO_CLOSE", "NO_HIGHEST", "ABSENT_IS_FREE",
		"TRIM_TO_HOLE", "SEE_SHED_TWICE", "SEE_FLATTENED",
	})
}

// TestRangesModel checks the order of five overlapping requests on one primary.
func TestRangesModel(t *testing.T) {
	search(t, "ranges.pml", "REQUESTS=5", []string{"WHOLE"}, []string{"READS_FOLLOW", "NO_HOLD_BACK", "JOIN_WIDER", "SEE_PASS"})
}

// TestOwnerModel does the same for three connections. It also checks that a
// return, a handover and a restarted attach can each be reached.
func TestOwnerModel(t *testing.T) {
	search(t, "owner.pml", "CONNS=3", []string{"WHOLE", "SHARED"}, []string{
		"NO_HORIZON", "NO_SINCE", "NO_ROSTER", "GOODBYE_CLEARS", "FREED_FOR_EVER", "FREE_ON_LOSS", "FREE_BY_IDENTITY",
		"ALWAYS_DRAINED", "NO_BAR", "NO_RELEASE_FENCE", "NO_READ_FENCE", "NO_COMMIT",
		"SHARED,NO_READ_FENCE", "SHARED,NO_SPARING", "SEE_RETURN", "SEE_HANDOVER", "SEE_RESTART", "SEE_NEXT_TURN", "SEE_LOOKER",
	})
}

// TestSnapshotModel checks the cut and the deletion of a snapshot, through failovers.
func TestSnapshotModel(t *testing.T) {
	search(t, "snapshot.pml", "WRITES=3", []string{"WHOLE"}, []string{
		"CUT_EARLY", "TRUST_HOLD", "NO_TERM", "ANSWER_EARLY", "NO_NEWEST", "REMOVE_FIRST", "ALWAYS_BELOW", "READ_MERGING",
		"SEE_READY", "SEE_MERGE",
	})
}

// TestMultipathModel checks a design for several iSCSI paths, which is not built. Three paths take minutes.
func TestMultipathModel(t *testing.T) {
	search(t, "multipath.pml", "PATHS=2", []string{"WHOLE", "SHARED"}, []string{
		"ALL_ACTIVE", "NO_PROOF", "PROOF_BEFORE_LOG", "PROOF_BEFORE_FENCE", "UNPROVEN_SHORTCUT", "REPEAT_FENCED",
		"ABORT_AT_ONCE", "NO_BARRIER", "SEE_FAILOVER", "SEE_FAILBACK",
	})
}

// search expects a whole search without errors for each sound variant, and a
// failed assertion for each planted one. A variant is a list of names to define.
func search(t *testing.T, file, size string, sound, planted []string) {
	if testing.Short() && t.Name() != "TestModel" {
		t.Skip("-short searches only the model of a unit")
	}
	for _, program := range []string{"spin", "gcc"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("needs %s (Debian: spin, gcc)", program)
		}
	}
	source, err := filepath.Abs(file)
	if err != nil {
		t.Fatal(err)
	}
	for _, variant := range slices.Concat(sound, planted) {
		t.Run(variant, func(t *testing.T) {
			t.Parallel()
			spin := []string{"spin", "-D" + size}
			for name := range strings.SplitSeq(variant, ",") {
				spin = append(spin, "-D"+name)
			}
			dir := t.TempDir()
			var out []byte
			for _, args := range [][]string{
				append(spin, "-a", source),
				{"gcc", "-O1", "-w", "-DSAFETY", "-DNOREDUCE", "-o", "pan", "pan.c"},
				{"./pan", "-w24"},
			} {
				cmd := exec.CommandContext(t.Context(), args[0], args[1:]...)
				cmd.Dir = dir
				var err error
				if out, err = cmd.CombinedOutput(); err != nil && args[0] != "./pan" {
					t.Fatalf("%v: %v\n%s", args, err, out)
				}
			}
			report := string(out)
			expected := strings.Contains(report, "assertion violated")
			if slices.Contains(sound, variant) {
				expected = strings.Contains(report, "errors: 0") && !strings.Contains(report, "not completed") && !strings.Contains(report, "too small")
			}
			if !expected {
				t.Errorf("the search reported:\n%s", report)
			}
		})
	}
}
