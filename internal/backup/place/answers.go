package place

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
)

// maxDocument bounds an answer that is no object. A page of a listing has at most 1,000 names of 1 KiB.
const maxDocument = 16 << 20

// onlyS3 fails a request whose answer is not in S3's own words, so the library repeats it as if it had got none.
// Left alone, the library takes a proxy's 404 for a missing object, and any page with status 200 for an empty
// listing, a stored object or a deleted one.
type onlyS3 struct{ http.RoundTripper }

func (t onlyS3) RoundTrip(q *http.Request) (*http.Response, error) {
	r, err := t.RoundTripper.RoundTrip(q)
	if err != nil {
		return nil, err
	}
	isOK := r.StatusCode == http.StatusOK
	var fits func(document) bool
	switch {
	case r.StatusCode == http.StatusNotFound:
		fits = document.isError
	case isOK && q.URL.Query().Has("list-type"):
		fits = func(d document) bool { return d.XMLName.Local == "ListBucketResult" }
	case isOK && q.Method == http.MethodPut:
		fits = func(d document) bool { return r.Header.Get("ETag") != "" && !d.isError() }
	case r.StatusCode < http.StatusMultipleChoices && q.Method == http.MethodDelete:
		fits = func(document) bool { return r.StatusCode == http.StatusNoContent }
	case isOK && q.Method == http.MethodPost: // a recall, which counts only once the object has been read
		return r, nil
	case isOK && r.Header.Get("Last-Modified") == "": // so it is no object, and can only be the bucket's region
		fits = func(document) bool { return q.URL.Query().Has("location") }
	default: // an error that the library knows as one, or an object, which has a checksum
		return r, nil
	}
	body, err := io.ReadAll(io.LimitReader(r.Body, maxDocument))
	if err := errors.Join(err, r.Body.Close()); err != nil {
		return nil, err
	}
	var d document
	_ = xml.Unmarshal(body, &d) // the library refuses a listing that breaks off
	if !fits(d) {
		return nil, fmt.Errorf("the answer is not one that S3 gives to this request (%s, %.200q)", r.Status, body)
	}
	r.Body = io.NopCloser(bytes.NewReader(body))
	return r, nil
}

// document is the outline of an answer in XML. It is empty for any other.
type document struct {
	XMLName xml.Name
	Code    string
}

func (d document) isError() bool { return d.XMLName.Local == "Error" && d.Code != "" }
