//go:build !linux

package procs

import "context"

// Governor leaves other systems to Go's own scheduler, like one that is never started.
type Governor struct{}

func (*Governor) Start(context.Context) error { return nil }
func (*Governor) KeepAtLeast(int)             {}
func (*Governor) Single() bool                { return false }
func (*Governor) Short() bool                 { return false }
func (*Governor) Mixed() bool                 { return false }
func (*Governor) Yield()                      {}
func (*Governor) Rest(int)                    {}
func (*Governor) NoteSmall()                  {}
func (*Governor) GiveWay(int)                 {}
