package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
	"causeway/internal/cluster/pki"
)

const (
	// pathPrefix carries the API's version. The operation's name follows it.
	pathPrefix = "/v1/"
	// idHeader carries Call.ID, as any text that is unique to the command.
	idHeader = "Idempotency-Key"
)

// Open returns a client of the managers that a --dir's cluster file lists, as its operator.
func Open(dir string) (*Client, error) {
	file, err := config.LoadCluster(dir)
	if err != nil {
		return nil, err
	}
	creds, err := file.Admin()
	if err != nil {
		return nil, err
	}
	var addrs []string
	for _, m := range file.Managers {
		addrs = append(addrs, m.Address)
	}
	return Dial(creds, addrs...), nil
}

// Dial returns a client of the managers whose APIs listen at these addresses
// (host:port). It connects at the first call.
func Dial(creds *pki.Credentials, addrs ...string) *Client {
	const connect = 2 * time.Second
	client := &http.Client{Transport: &http.Transport{
		TLSClientConfig:     creds.ClientTLS(cluster.Identity{Role: cluster.Manager}),
		DialContext:         (&net.Dialer{Timeout: connect}).DialContext,
		TLSHandshakeTimeout: connect,
		IdleConnTimeout:     30 * time.Second,
	}}
	endpoints := make([]Endpoint, len(addrs))
	for i, addr := range addrs {
		endpoints[i] = remote{client, addr}
	}
	return NewClient(endpoints...)
}

// remote is an Endpoint over HTTP.
type remote struct {
	client *http.Client
	addr   string
}

func (r remote) Call(ctx context.Context, c Call) (reply Reply, err error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+r.addr+pathPrefix+c.Op, bytes.NewReader(c.Args))
	if err != nil {
		return reply, err
	}
	req.Header.Set("Content-Type", "application/json")
	if c.ID != 0 {
		req.Header.Set(idHeader, fmt.Sprint(c.ID))
	}
	resp, err := r.client.Do(req)
	if u, ok := errors.AsType[*url.Error](err); ok {
		err = fmt.Errorf("%s: %w", r.addr, u.Err)
	}
	if err != nil {
		return reply, err
	}
	defer func() { _ = resp.Body.Close() }()
	if err := json.NewDecoder(resp.Body).Decode(&reply); err != nil {
		return reply, fmt.Errorf("%s: %s is not the admin API's answer: %w", r.addr, resp.Status, err)
	}
	return reply, nil
}
