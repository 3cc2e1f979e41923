package engine

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strings"
)

var (
	postgreSQLSchemes = []string{"postgresql", "postgres"}
	mySQLSchemes      = []string{"mysql", "mariadb"}
	redisSchemes      = []string{"redis", "rediss"}
	allSchemes        = slices.Concat(postgreSQLSchemes, mySQLSchemes, redisSchemes)

	defaultPorts = map[string]string{
		"postgresql": "5432", "postgres": "5432", "mysql": "3306", "mariadb": "3306", "redis": "6379", "rediss": "6379",
	}

	// errInvalidParameters replaces a driver's error, which may quote the URL.
	errInvalidParameters = errors.New("the URL has an invalid port, path or query parameter, or names an unreadable file")
)

// parseURL ignores a byte order mark, and a final newline as from echo. Its error quotes no part of connection.
// A driver must receive the String of the result, because its own parser may split connection elsewhere.
func parseURL(connection string, schemes []string) (*url.URL, error) {
	parsed, err := url.Parse(strings.TrimSpace(strings.TrimPrefix(connection, "\ufeff")))
	if err != nil || parsed.Opaque != "" || !slices.Contains(schemes, parsed.Scheme) || mayExposePassword(parsed) {
		return nil, fmt.Errorf("expected a URL like %s://USER:PASSWORD@HOST:PORT, with special characters percent-encoded", schemes[0])
	}
	// Without a path, String would omit the slashes of a URL that has only a query.
	if parsed.Host == "" && parsed.Path == "" {
		parsed.Path = "/"
	}
	return parsed, nil
}

// mayExposePassword reports whether a delimiter that is unescaped or missing may have moved part of the password
// into the user, host, path or query, which errors show.
func mayExposePassword(parsed *url.URL) bool {
	for parameter := range strings.SplitSeq(parsed.RawQuery, "&") {
		name, value, _ := strings.Cut(parameter, "=")
		if strings.Contains(name, "@") || (parsed.Path == "" && strings.Contains(value, "@")) {
			return true
		}
	}
	// redis-cli takes the text in redis://TEXT@HOST for a password, and the driver for a user.
	_, hasPassword := parsed.User.Password()
	isAmbiguous := slices.Contains(redisSchemes, parsed.Scheme) && parsed.User != nil && !hasPassword
	return isAmbiguous || strings.Contains(parsed.EscapedPath()+parsed.Fragment, "@")
}

// GetURLUsername returns the user that an administrator's URL names, or "" if there is none.
func GetURLUsername(connection string) string {
	parsed, err := parseURL(connection, allSchemes)
	if err != nil {
		return ""
	}
	if usernames := parsed.Query()["user"]; len(usernames) > 0 && slices.Contains(postgreSQLSchemes, parsed.Scheme) {
		return usernames[len(usernames)-1]
	}
	if parsed.User.Username() == "" && slices.Contains(redisSchemes, parsed.Scheme) {
		return redisDefaultUser
	}
	return parsed.User.Username()
}

// GetURLAddress returns the HOST:PORT of an administrator's URL, or "" if it has no host.
func GetURLAddress(connection string) string {
	parsed, err := parseURL(connection, allSchemes)
	if err != nil || parsed.Host == "" {
		return ""
	}
	port := cmp.Or(parsed.Query().Get("port"), parsed.Port(), defaultPorts[parsed.Scheme])
	return net.JoinHostPort(strings.ToLower(cmp.Or(parsed.Query().Get("host"), parsed.Hostname())), port)
}

// GetURLPassword returns the password before the host of an administrator's URL, or "" if there is none.
func GetURLPassword(connection string) string {
	parsed, err := parseURL(connection, allSchemes)
	if err != nil {
		return ""
	}
	password, _ := parsed.User.Password()
	return password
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
