package iscsi_test

import (
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/frontend/iscsi/pdu"
	"causeway/internal/frontend/scsi"
	"causeway/internal/testbed/iscsiclient"
)

// withhold starts a write whose data never comes.
func withhold(c *iscsiclient.Client, data []byte) {
	write := c.Write(0, data)
	write.Asked = make(chan pdu.Header, 1)
	write.Start()
}

func TestAFullWindowOfLargeWritesEnds(t *testing.T) {
	withRig(t, func(r *rig) {
		c, data := r.login(), filled(1, 2<<20)
		var writes []*iscsiclient.Task
		for range 128 {
			writes = append(writes, c.Write(0, data).Start())
		}
		for _, write := range writes {
			r.must(write.Wait())
		}
	})
}

func TestCommandsPastTheWindowAreIgnored(t *testing.T) {
	withRig(t, func(r *rig) {
		c := r.login()
		r.hold()
		for range 4200 {
			c.Read(0, 512).Start()
		}
		if got := r.release() + r.release(); got != 4096 { // the widest window
			r.Fatalf("%d were served", got)
		}
	})
}

func TestInitiatorsThatWithholdDataAreEvictedWhenOthersWait(t *testing.T) {
	withRig(t, func(r *rig) {
		idle, data := r.login(), make([]byte, scsi.MaxTransfer)
		for range 224 { // all that one device may have of each pool
			withhold(r.login(), data)
		}
		synctest.Wait()
		began := time.Now()
		r.must(r.login().Read(0, 512).Do())
		if took := time.Since(began); took != 5*time.Second {
			r.Errorf("the read took %v", took)
		}
		r.must(idle.Ping().Do())
	})
}

// hoard has sessions fill their windows with writes, and send only the data that goes with the commands.
func (r *rig) hoard(sessions int) {
	data := make([]byte, 1<<20)
	for range sessions {
		c := r.login()
		for range 128 {
			withhold(c, data)
		}
	}
	synctest.Wait()
}

// QEMU fails a command that is refused 8 times.
func TestNoCommandIsRefusedWhileOthersHoardTheMemory(t *testing.T) {
	withRig(t, func(r *rig) {
		early := r.login()
		r.hoard(24)
		later := r.login()
		for range 128 {
			r.login()
		}
		for i, c := range []*iscsiclient.Client{early, later, r.login()} {
			data := filled(byte(1+i), 256<<10)
			var writes []*iscsiclient.Task
			r.hold()
			for range 128 {
				writes = append(writes, c.Write(0, data).Start())
			}
			for r.release() > 0 {
				r.must(c.Ping().Do())
			}
			for _, write := range writes {
				r.must(write.Wait())
			}
			r.expectOnDisk(0, data)
		}
	})
}

func TestALoginAgreesToNoMoreImmediateDataThanThereIsMemoryFor(t *testing.T) {
	withRig(t, func(r *rig) {
		names := []string{"InitiatorName=" + initiator, "TargetName=" + target}
		counts := map[string]int{}
		for range 150 {
			c := iscsiclient.New(r.dial())
			agreed, err := c.Step(1, 3, append(names, "FirstBurstLength=262144", "ImmediateData=Yes")...)
			r.must(err)
			if agreed["ImmediateData"] == "Yes" {
				counts[agreed["FirstBurstLength"]]++
			}
		}
		if want := map[string]int{"65536": 7, "4096": 128}; !maps.Equal(counts, want) {
			r.Errorf("the sessions with immediate data are %v, want %v", counts, want)
		}

		// This one would skip the operational stage, and go by the defaults.
		c := iscsiclient.New(r.dial())
		_, err := c.Step(0, 3, append(names, "AuthMethod=None")...)
		r.must(err)
		r.must(c.Finish())
		r.must(c.Write(0, filled(1, 512)).Do())
		write := c.Write(0, filled(2, 512))
		_ = c.Send(&write.Header, write.Out) // it may be hung up on within this
		r.expect(write.Wait(), iscsiclient.ErrClosed)
	})
}

// libiscsi frees a command at its answer, and would send something else in place of the rest of it.
func TestARefusalWaitsForTheRestOfItsCommand(t *testing.T) {
	withRig(t, func(r *rig) {
		c := r.login()
		write := c.Write(diskSize, filled(1, 4096))
		whole := pdu.Digests{}.Append(nil, &write.Header, write.Out)
		_, err := c.Conn.Write(whole[:1000])
		r.must(err)
		synctest.Wait()
		if write.Ended() {
			r.Error("it was answered early")
		}
		_, err = c.Conn.Write(whole[1000:])
		r.must(err)
		r.expect(write.Wait(), iscsiclient.Check(scsi.OutOfRange))
	})
}

func TestAnInitiatorThatTakesNoRepliesIsNotReadFrom(t *testing.T) {
	withRig(t, func(r *rig) {
		c := iscsiclient.New(r.dial())
		_, err := c.Step(1, 3, "InitiatorName="+initiator, "TargetName="+target)
		r.must(err)
		r.must(c.Conn.SetDeadline(time.Now().Add(time.Second)))
		ping := c.Ping().Header
		for sent := 0; c.Send(&ping, nil) == nil; sent++ {
			if sent > 2000 {
				r.Fatal("the answers pile up")
			}
		}
	})
}
