// Package gateway turns a front end's requests into calls on the units' primaries.
//
// An export cuts each request into pieces that lie within one chunk. A writer
// registers with the log, claims the volume, and has the pieces that write numbered.
// A dispatcher sends each piece where its router says, again and again until it
// is answered or its deadline passes.
//
// There are two routers. A Gateway's follows the placement, and hands over to another
// gateway only while it is fenced: going round a cut is the link's work. A Remote,
// which package attach runs on a workstation, always hands over. Either way a piece keeps its writer's
// generation and number, so the primary applies it once however it travels.
// Nothing in this package bears on whether copies agree: a gateway may be wrong
// about anything, and the servers will refuse it.
package gateway
