package iscsi

import (
	"slices"

	"causeway/internal/frontend/iscsi/pdu"
)

// A ping is sent only while no data is owed. libiscsi, and so QEMU, gives its answer the number of any Data-Out
// that it has yet to send, finds that number too old, and drops the session.
// Later R2Ts wait behind the ping, or a busy writer would never be pinged.
// See journal/bugs/workstations/ping-broke-qemus-iscsi-session.md.

// questions are the PDUs that an initiator must answer. The session's mu guards them, and its callers hold that.
type questions struct {
	unsent []question // in order
	owing  int        // tasks whose R2T has been sent, and not satisfied
}

// question is a task's R2T, or with no task a ping.
type question struct {
	header pdu.Header
	task   *task
}

func (s *session) ask(q question) {
	s.unsent = append(s.unsent, q)
	s.sendQuestions()
}

func (s *session) sendQuestions() {
	for len(s.unsent) > 0 {
		q := &s.unsent[0]
		if q.task != nil {
			q.task.owes = true
			s.owing++
		} else if s.owing > 0 {
			return
		}
		s.say(&q.header, nil)
		s.unsent = slices.Delete(s.unsent, 0, 1)
	}
}

// stopAsking takes a task that has the data of its last R2T, or has ended.
func (s *session) stopAsking(t *task) {
	if t.owes {
		t.owes = false
		s.owing--
	}
	s.withdraw(func(q question) bool { return q.task == t })
}

func (s *session) withdraw(unwanted func(question) bool) {
	s.unsent = slices.DeleteFunc(s.unsent, unwanted)
	s.sendQuestions()
}
