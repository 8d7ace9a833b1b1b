package disk

// Whole is a file that is only ever read or replaced whole.
type Whole struct {
	FS   FS
	Name string
}

// Read is ReadFile.
func (w Whole) Read() ([]byte, error) { return ReadFile(w.FS, w.Name) }

// Replace is WriteFile.
func (w Whole) Replace(data []byte) error { return WriteFile(w.FS, w.Name, data) }

// Remove deletes the file.
func (w Whole) Remove() error { return w.FS.Remove(w.Name) }
