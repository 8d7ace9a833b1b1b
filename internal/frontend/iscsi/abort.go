package iscsi

import (
	"maps"
	"slices"

	"causeway/internal/frontend/iscsi/pdu"
	"causeway/internal/frontend/scsi"
)

// An aborted write never lands on a later one.
//
//   - If the export does not have it yet, it never will. Its data is dropped, and so is its command, if the abort overtook that.
//   - If the export has it, the abort is answered only once it has landed, or has turned out never to have been sent.
//   - If it was sent and has failed, the network may still have it. No answer to the abort would be true, so the session ends.
//   - If the session ends, or the initiator gives it up, its next one fences this one, and a fenced write needs an answered ping.

// The functions of task management, and their responses.
const (
	abortTask, abortTaskSet, clearTaskSet, unitReset, warmReset, reassignTask = 1, 2, 4, 5, 6, 8

	complete, noSuchTask, noSuchUnit, noReassignment, unsupportedFunction, functionRejected = 0, 1, 2, 4, 5, 255
)

// maxAborts bounds the requests that wait, in a window that has not been widened. An initiator needs one for each task, and a few resets.
const maxAborts = 2 * maxTasks

// abort is a task management request. The session's mu guards it.
type abort struct {
	tag      uint32
	response byte
	waits    int // for tasks, and for the reader to have found them all
}

// manage serves a task management request. It reaches only this session's tasks, so a viewer's reset affects nobody else.
func (s *session) manage(q *pdu.Header) {
	a := &abort{tag: q.Get(pdu.TaskTag), waits: 1}
	s.mu.Lock()
	s.aborts++
	full := s.aborts > maxAborts+int(s.further)
	s.mu.Unlock()

	switch function := q[1] &^ pdu.Final; {
	case full:
		a.response = functionRejected
	case function == reassignTask:
		a.response = noReassignment
	case !slices.Contains([]byte{abortTask, abortTaskSet, clearTaskSet, unitReset, warmReset}, function):
		a.response = unsupportedFunction
	case function != warmReset && q.LUN() != 0:
		a.response = noSuchUnit
	case function == abortTask:
		s.abortOne(q, a)
	default:
		s.cancelBefore(q.Get(pdu.CmdSN))
		s.abortAll(a)
		if function == unitReset || function == warmReset {
			s.disk.Reset()
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.settle(a)
}

// settle ends one of a request's waits, and answers it after the last. The caller holds s.mu.
func (s *session) settle(a *abort) {
	a.waits--
	if a.waits == 0 {
		s.aborts--
		h := pdu.New(pdu.TaskManagementResponse, pdu.Final, a.tag)
		h[2] = a.response
		s.say(&h, nil)
	}
}

func (s *session) abortOne(q *pdu.Header, a *abort) {
	s.mu.Lock()
	t, cmdSN := s.tasks[q.Get(pdu.ReferencedTag)], q.Get(pdu.ReferencedSN)
	overtaken := t == nil && s.awaits(cmdSN) && int32(cmdSN-q.Get(pdu.CmdSN)) < 0
	if overtaken {
		s.cancel(cmdSN)
	}
	s.mu.Unlock()
	if t != nil {
		t.abort(a)
	} else if !overtaken {
		a.response = noSuchTask
	}
}

// cancelBefore cancels the commands that a request has overtaken.
func (s *session) cancelBefore(cmdSN uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if cmdSN-s.expCmdSN > s.room() {
		return
	}
	for int32(cmdSN-s.expCmdSN) > 0 {
		s.cancel(s.expCmdSN)
	}
}

// abortAll aborts every task, for a request, or with nil because the session is over. The caller holds s.turn.
func (s *session) abortAll(a *abort) {
	s.mu.Lock()
	tasks := slices.Collect(maps.Values(s.tasks))
	s.mu.Unlock()
	for _, t := range tasks {
		t.abort(a)
	}
}

func (t *task) abort(a *abort) {
	s := t.s
	s.mu.Lock()
	listed := s.tasks[t.tag] == t // a running one may have ended just now
	if listed && a != nil {
		a.waits++
		t.abortedBy = append(t.abortedBy, a)
	}
	t.aborted.Store(true)
	s.mu.Unlock()
	if !listed || t.phase == running {
		return
	}
	if t.phase == queued {
		s.dequeue(t).Release()
	}
	if owed := t.asked - t.received; owed > 0 {
		s.Owe(-owed)
	}
	t.end(scsi.Good, 0)
}
