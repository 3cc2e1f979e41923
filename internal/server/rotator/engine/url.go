package engine

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
)

var (
	postgreSQLSchemes = []string{"postgresql", "postgres"}
	mySQLSchemes      = []string{"mysql", "mariadb"}
	redisSchemes      = []string{"redis", "rediss"}
	allSchemes        = slices.Concat(postgreSQLSchemes, mySQLSchemes, redisSchemes)

	// errInvalidParameters replaces a driver's error, which may quote the URL.
	errInvalidParameters = errors.New("the URL has an invalid port, path or query parameter, or names an unreadable file")
)

// parseURL ignores a final newline, as from echo. Its error quotes no part of connection.
func parseURL(connection string, schemes []string) (*url.URL, error) {
	parsed, err := url.Parse(strings.TrimSpace(connection))
	// An unescaped delimiter would move part of the password into the host or the path, which errors show.
	if err != nil || parsed.Opaque != "" || !slices.Contains(schemes, parsed.Scheme) || strings.Contains(parsed.EscapedPath()+parsed.Fragment, "@") {
		return nil, fmt.Errorf("expected a URL like %s://USER:PASSWORD@HOST:PORT, with special characters percent-encoded", schemes[0])
	}
	return parsed, nil
}

// GetURLUsername returns the user before the host of an administrator's URL, or "" if there is none.
func GetURLUsername(connection string) string {
	parsed, err := parseURL(connection, allSchemes)
	if err != nil {
		return ""
	}
	if parsed.User.Username() == "" && slices.Contains(redisSchemes, parsed.Scheme) {
		return "default"
	}
	return parsed.User.Username()
}

// ReplaceURLCredential returns an administrator's URL with another username and password.
func ReplaceURLCredential(connection, username, password string) (string, error) {
	parsed, err := parseURL(connection, allSchemes)
	if err != nil {
		return "", err
	}
	query := parsed.Query()
	if GetURLUsername(connection) == "" || query.Has("user") || query.Has("password") {
		return "", errors.New("expected USER:PASSWORD before the URL's host, and not in its query")
	}
	// PostgreSQL's default database is named like the user, and must not change with it.
	if slices.Contains(postgreSQLSchemes, parsed.Scheme) && strings.Trim(parsed.Path, "/") == "" && !query.Has("dbname") {
		parsed.Path = "/" + parsed.User.Username()
	}
	parsed.User = url.UserPassword(username, password)
	return parsed.String(), nil
}
