package frontend

// Limits is the part of an Export that an operator's limits concern. Any goroutine may call it.
//
// A request may wait for those after Submit, with its memory. Or it may wait before it has any, for a Permit.
type Limits interface {
	// Limited reports whether any limit covers the connection now.
	Limited() bool
	// AskPermit joins the line for a request that has yet to be submitted. It does not block.
	AskPermit(op Op, length int64) Permit
}

// Permit is a request's turn at its limits. Exactly one call of Spend or Forgo ends it.
type Permit interface {
	// Granted closes when the request may go.
	Granted() <-chan struct{}
	// Spend says that the request is now submitted, as Allowed.
	Spend()
	// Forgo says that it never will be, so that it costs nothing.
	Forgo()
}
