package admin

// op ties an operation's name to its arguments and its result, for the Client and the Service alike.
type op[Args, Result any] struct {
	name string
	kind opKind
}

// opKind says which manager may answer.
type opKind int

const (
	question opKind = iota // the leader, or failing that any manager, marked stale
	command                // only the leader
	local                  // whichever is asked; it needs no leader
)

type (
	none          struct{}
	settingValues = map[string]string
	named         struct {
		Name string `json:"name"`
	}
	toggle struct {
		Name string `json:"name"`
		On   bool   `json:"on"`
	}
)
