package iscsi_test

import (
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
		for range 200 {
			c.Read(0, 512).Start()
		}
		if got := r.release() + r.release(); got != 128 {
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

func TestAWriteThatCannotBeQueuedIsToBeRepeated(t *testing.T) {
	withRig(t, func(r *rig) {
		c := r.login()
		r.hold()
		for range 16 {
			c.Read(0, scsi.MaxTransfer).Start()
		}
		r.server.Budget.Stage(128 << 20)
		defer r.server.Budget.Unstage(128 << 20)
		r.expect(c.Write(0, filled(1, 512)).Do(), iscsiclient.Failure{Status: scsi.TaskSetFull})
		r.must(c.Ping().Do())
	})
}

// libiscsi frees a command at its answer, and would send something else in place of the rest of it.
func TestARefusalWaitsForTheRestOfItsCommand(t *testing.T) {
	withRig(t, func(r *rig) {
		c := r.login()
		r.hold()
		for range 16 {
			c.Read(0, scsi.MaxTransfer).Start()
		}
		r.server.Budget.Stage(128 << 20)
		defer r.server.Budget.Unstage(128 << 20)
		write := c.Write(0, filled(1, 4096))
		whole := pdu.Digests{}.Append(nil, &write.Header, write.Out)
		_, err := c.Conn.Write(whole[:1000])
		r.must(err)
		synctest.Wait()
		if write.Ended() {
			r.Error("it was answered early")
		}
		_, err = c.Conn.Write(whole[1000:])
		r.must(err)
		r.expect(write.Wait(), iscsiclient.Failure{Status: scsi.TaskSetFull})
	})
}

func TestTheWindowNarrowsWhileNothingCanBeQueued(t *testing.T) {
	withRig(t, func(r *rig) {
		c := r.login()
		for range 16 {
			withhold(c, make([]byte, scsi.MaxTransfer))
		}
		synctest.Wait()
		r.server.Budget.Stage(128 << 20)
		refused := c.Write(0, filled(1, 512))
		r.expect(refused.Do(), iscsiclient.Failure{Status: scsi.TaskSetFull})
		r.must(c.Manage(iscsiclient.AbortTaskSet, nil).Do())
		end := refused.Response.Get(pdu.MaxCmdSN)
		room := func() uint32 {
			read := c.Read(0, 512)
			r.must(read.Do())
			before := end
			end = read.Response.Get(pdu.MaxCmdSN)
			if int32(end-before) < 0 {
				r.Error("the window's end moved back")
			}
			return end + 1 - read.Response.Get(pdu.ExpCmdSN)
		}
		for range 128 {
			room()
		}
		narrow := room()
		r.server.Budget.Unstage(128 << 20)
		if wide := room(); narrow != 16 || wide != 128 {
			r.Errorf("the window had room for %d commands, and then for %d", narrow, wide)
		}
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
