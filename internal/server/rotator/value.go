package rotator

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/server/rotator/engine"
)

// publishedObject is a credrotation.Value with the other members of its JSON object, such as a host.
type publishedObject struct {
	Username     string         `json:"username"`
	Password     string         `json:"password"`
	OtherMembers jsontext.Value `json:",embed"`
}

// parseObject returns the zero object for a value of another form.
func parseObject(value []byte) (object publishedObject) {
	if json.Unmarshal(bytes.TrimPrefix(value, []byte("\ufeff")), &object) != nil {
		return publishedObject{}
	}
	return object
}

// hasPasswordCopy reports whether another member has the password as in a URL or another connection string.
func (o publishedObject) hasPasswordCopy() bool {
	members := string(o.OtherMembers)
	patterns := []string{":" + o.Password + "@", "password=" + o.Password, "Password=" + o.Password}
	return o.Password != "" && slices.ContainsFunc(patterns, func(text string) bool {
		return strings.Contains(members, text)
	})
}

// encodeValue returns template with another username and password.
func (c *Credential) encodeValue(template []byte, username, password string) ([]byte, error) {
	if c.IsAdministrator() {
		connection, err := engine.ReplaceURLCredential(string(template), username, password)
		return []byte(connection), err
	}
	object := parseObject(template)
	object.Username, object.Password = username, password
	return json.Marshal(object)
}

// readTemplate returns the key's latest readable value that names a user, so that its other members outlast a delete
// or an overwrite. Without one, it returns the current value.
func (c *Credential) readTemplate(ctx context.Context, s snapshot) ([]byte, error) {
	if s.PublishedUsername != "" || !s.WasRotated {
		return s.PublishedValue, nil
	}
	ctx, cancel := context.WithTimeout(ctx, c.rotator.readTimeout)
	defer cancel()
	metadata, err := c.rotator.session.GetMetadata(ctx, c.Key)
	if err != nil {
		return nil, err
	}
	for _, version := range slices.Backward(metadata.Versions) {
		secret, err := c.rotator.session.GetVersion(ctx, c.Key, version.Version)
		if err != nil && !errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrDataKey) {
			return nil, err
		}
		if object := parseObject(secret.Value); object.Username != "" && !object.hasPasswordCopy() {
			return secret.Value, nil
		}
	}
	return s.PublishedValue, nil
}
