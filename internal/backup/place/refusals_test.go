package place_test

import (
	"net/http"
	"strings"
	"testing"
)

func TestARefusalToServeNamesItsCause(t *testing.T) {
	for code, refusal := range map[string]struct {
		status int
		say    string
	}{
		"InvalidObjectState":    {http.StatusForbidden, "archive class: recall it"},
		"AccessDenied":          {http.StatusForbidden, "access is denied"},
		"KMS.DisabledException": {http.StatusBadRequest, "encryption key: make"},
	} {
		p, _ := bucketAfter(t, refusal.status, "<Error><Code>"+code+"</Code></Error>")
		if _, err := p.Get(t.Context(), "a/b", nil); err == nil || !strings.Contains(err.Error(), refusal.say) {
			t.Errorf("%s gives %v", code, err)
		}
	}
}

func TestAConditionalWriteThatMeetsAnotherIsRepeated(t *testing.T) {
	p, requests := bucketAfter(t, http.StatusConflict, "<Error><Code>ConditionalRequestConflict</Code></Error>")
	if err := p.PutNew(t.Context(), "a/b", []byte("x")); err != nil || requests.Load() != 2 {
		t.Fatalf("it made %d requests, and gave %v", requests.Load(), err)
	}
}
