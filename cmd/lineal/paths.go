package main

import (
	"fmt"
	"reflect"
	"regexp"

	"github.com/alecthomas/kong"
)

// urlPattern needs two letters, because C:/backups is a path. One slash is enough, because functions that join paths remove the other.
var urlPattern = regexp.MustCompile(`^\s*[A-Za-z][A-Za-z0-9+.-]+:/`)

// decodeLocalPath replaces Kong's decoder of type:"path", with which s3://bucket/x is the local directory "s3:".
func decodeLocalPath(ctx *kong.DecodeContext, target reflect.Value) error {
	return decodeLocation(ctx, target, false)
}

// decodeSource decodes type:"source", which is a local path or a URL.
func decodeSource(ctx *kong.DecodeContext, target reflect.Value) error {
	return decodeLocation(ctx, target, true)
}

func decodeLocation(ctx *kong.DecodeContext, target reflect.Value, allowsURL bool) error {
	var path string
	if err := ctx.Scan.PopValueInto("path", &path); err != nil {
		return err
	}
	if target.Kind() == reflect.Pointer && target.IsNil() {
		target.Set(reflect.New(target.Type().Elem()))
	}
	if isURL := urlPattern.MatchString(path); isURL && !allowsURL {
		return fmt.Errorf("%q is a URL, expected a local path", path)
	} else if !isURL && path != "" && path != "-" {
		path = kong.ExpandPath(path)
	}
	reflect.Indirect(target).SetString(path)
	return nil
}
