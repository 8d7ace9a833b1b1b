package iscsi_test

import (
	"testing"
	"testing/synctest"

	"causeway/internal/frontend/iscsi/pdu"
	"causeway/internal/frontend/scsi"
	"causeway/internal/testbed/iscsiclient"
)

// eachAbort runs a test with each way to abort a task. finish waits for the answer, and takes any notice of a reset.
func eachAbort(t *testing.T, test func(r *rig, c *iscsiclient.Client, function byte, finish func(abort *iscsiclient.Task))) {
	for _, function := range []byte{iscsiclient.AbortTask, iscsiclient.AbortTaskSet, iscsiclient.UnitReset} {
		withRig(t, func(r *rig) {
			c := r.login()
			test(r, c, function, func(abort *iscsiclient.Task) {
				r.must(abort.Wait())
				if response := abort.Response[2]; response != 0 {
					r.Fatalf("function %d got response %d", function, response)
				}
				if function == iscsiclient.UnitReset {
					r.expect(c.Read(0, 512).Do(), iscsiclient.Check(scsi.WasReset))
				}
			})
		})
	}
}

func TestAnAbortIsAnsweredOnlyOnceItsWriteHasEnded(t *testing.T) {
	eachAbort(t, func(r *rig, c *iscsiclient.Client, function byte, finish func(*iscsiclient.Task)) {
		r.hold()
		write := c.Write(0, filled(1, 512)).Start()
		abort := c.Manage(function, write).Start()
		r.must(c.Ping().Do())
		if abort.Ended() {
			r.Fatal("the abort was answered while its write could still land")
		}
		r.release()
		finish(abort)
		if write.Ended() {
			r.Fatal("an aborted write was answered")
		}
	})
}

func TestDataThatComesAfterItsAbortIsDropped(t *testing.T) {
	eachAbort(t, func(r *rig, c *iscsiclient.Client, function byte, finish func(*iscsiclient.Task)) {
		old := c.Write(0, filled(1, 128<<10))
		old.Asked = make(chan pdu.Header, 1)
		oldR2T := <-old.Start().Asked
		finish(c.Manage(function, old).Start())

		newer := c.Write(0, filled(2, 128<<10))
		newer.Asked = make(chan pdu.Header, 1)
		r2t := <-newer.Start().Asked
		old.Supply(oldR2T)
		oldR2T.Set(pdu.TaskTag, r2t.Get(pdu.TaskTag)) // as if the tag had been used again
		old.Supply(oldR2T)
		newer.Supply(r2t)
		r.must(newer.Wait())
		r.expectOnDisk(0, filled(2, 128<<10))
	})
}

func TestAWriteThatItsAbortOvertookIsDropped(t *testing.T) {
	eachAbort(t, func(r *rig, c *iscsiclient.Client, function byte, finish func(*iscsiclient.Task)) {
		old := c.Write(0, filled(1, 512))
		finish(c.Manage(function, old).Start())
		r.must(c.Write(0, filled(2, 512)).Do())
		old.Start()
		r.must(c.Ping().Do())
		r.expectOnDisk(0, filled(2, 512))
	})
}

func TestAWriteThatWaitsForMemoryIsAbortedAndPingsAreAnswered(t *testing.T) {
	withRig(t, func(r *rig) {
		c := r.login()
		r.hold()
		for range 16 {
			c.Read(0, scsi.MaxTransfer).Start()
		}
		old := c.Write(0, filled(1, 512)).Start()
		kept := c.Write(512, filled(2, 1<<20)).Start()
		r.must(c.Ping().Do())
		r.must(c.Manage(iscsiclient.AbortTask, old).Do())
		synctest.Wait()
		if got := []int{r.release(), r.release()}; got[0] != 16 || got[1] != 1 {
			r.Fatalf("the disk got groups of %v", got)
		}
		r.must(kept.Wait())
		r.expectOnDisk(0, append(filled(0, 512), filled(2, 1<<20)...))
	})
}
