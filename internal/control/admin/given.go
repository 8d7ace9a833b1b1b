package admin

import (
	"encoding/json"
	"errors"
)

// An argument that is left out, or is null, decodes as false or as no name. Where that is a command of its own, it has to be said.

func (toggle) checkGiven(text []byte) error {
	var given struct {
		Name json.RawMessage
		On   *bool
	}
	switch err := json.Unmarshal(text, &given); {
	case err != nil:
		return err
	case given.On == nil:
		return errors.New(`"on" must be true or false`)
	case string(given.Name) == "null":
		return errors.New(`"name" is null: give one, or leave it out`)
	}
	return nil
}

func (serversToggle) checkGiven(text []byte) error { return toggle{}.checkGiven(text) }

func (sharing) checkGiven(text []byte) error {
	var given struct{ Shared *bool }
	if err := json.Unmarshal(text, &given); err != nil || given.Shared != nil {
		return err
	}
	return errors.New(`"shared" must be true or false`)
}
