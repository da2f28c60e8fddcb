//! The settings of an archive on S3.

use crate::archive::ArchiveError;
use hollowmere_network::Resolver;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as Key};
use object_store::client::{DnsFuture, DnsResolver, HttpClient, HttpConnector, ReqwestConnector};
use object_store::{ClientConfigKey, ClientOptions, ObjectStore, path::Path, prefix::PrefixStore};
use rand::seq::SliceRandom;
use std::{panic::AssertUnwindSafe, sync::Arc};

/// A download goes on where its 30 s ran out, but an upload starts again. This is enough for a
/// segment of 16 MiB at 0.3 Mbit/s, and for the largest record at 8 Mbit/s.
const UPLOAD_TIME_MAX: &str = "10m";

/// The store for `BUCKET/PREFIX`, and the same store for uploads. This sends no request.
pub(crate) fn open(
    place: &str,
    given: AmazonS3Builder,
    resolver: Resolver,
) -> Result<[Arc<dyn ObjectStore>; 2], ArchiveError> {
    let (bucket, prefix) = split(place)?;
    let given = given.with_http_connector(Names(AssertUnwindSafe(resolver)));
    let [usual, uploads] = settings(given.with_bucket_name(bucket))?;
    Ok([usual.build()?, uploads.build()?]
        .map(|it| Arc::new(PrefixStore::new(it, prefix.clone())) as _))
}

/// The `BUCKET/PREFIX` of a location, or `None` for a folder.
pub(crate) fn place_in(location: &str) -> Result<Option<&str>, ArchiveError> {
    match location.split_once("://") {
        None => Ok(None),
        Some(("s3", place)) => Ok(Some(place)),
        Some(_) => Err(ArchiveError::Location(location.to_owned())),
    }
}

pub(crate) fn split(place: &str) -> Result<(&str, Path), ArchiveError> {
    let (bucket, prefix) = place.split_once('/').unwrap_or((place, ""));
    Ok((bucket, literal(prefix)?))
}

/// The keys begin with the very prefix that was named. One with signs that are not safe in every store is
/// refused, and the error names its escaped form, which is taken as it is.
fn literal(prefix: &str) -> Result<Path, ArchiveError> {
    let prefix = prefix.trim_matches('/');
    let is_escape = |rest: &str| {
        rest.as_bytes()
            .get(..2)
            .is_some_and(|it| it.iter().all(|it| b"0123456789ABCDEF".contains(it)))
    };
    let plain = prefix.replace('%', "");
    let is_safe = prefix.split('%').skip(1).all(is_escape) && Path::from(&*plain).as_ref() == plain;
    let refusal = || ArchiveError::Prefix(prefix.into(), Path::from(prefix).into());
    Path::parse(prefix).ok().filter(|_| is_safe).ok_or_else(refusal)
}

/// The library's own lookups would take the threads that sync the log.
#[derive(Debug)]
struct Names(AssertUnwindSafe<Resolver>);

impl HttpConnector for Names {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let names = Arc::new(Self(AssertUnwindSafe(self.0.clone())));
        ReqwestConnector::default().connect(&options.clone().with_dns_resolver(names))
    }
}

impl DnsResolver for Names {
    fn resolve(&self, host: &str) -> DnsFuture {
        let (resolver, host) = (self.0.clone(), host.to_owned());
        Box::pin(async move {
            let mut found = resolver.resolve(&host).await?;
            // As the library does, to spread requests over a provider's servers.
            found.shuffle(&mut rand::rng());
            Ok(found.iter().map(|address| address.ip()).collect())
        })
    }
}

/// Given no credentials, the library would ask the cloud's metadata service for the machine's role.
fn settings(given: AmazonS3Builder) -> Result<[AmazonS3Builder; 2], ArchiveError> {
    let has = |key: &Key| given.get_config_value(key).is_some_and(|value| !value.is_empty());
    let sources: [&[Key]; 5] = [
        &[Key::AccessKeyId, Key::SecretAccessKey],
        &[Key::WebIdentityTokenFile, Key::RoleArn],
        &[Key::ContainerCredentialsRelativeUri],
        &[Key::ContainerCredentialsFullUri, Key::ContainerAuthorizationTokenFile],
        &[Key::MetadataEndpoint],
    ];
    let is_public = given.get_config_value(&Key::SkipSignature).is_some_and(|it| it == "true");
    if !is_public && !sources.iter().any(|keys| keys.iter().all(has)) {
        return Err(ArchiveError::NoCredentials);
    }
    // Some providers lack the call that deletes many objects, and only one goes at a time.
    let usual = given.with_disable_bulk_delete(true);
    Ok([usual.clone(), usual.with_config(Key::Client(ClientConfigKey::Timeout), UPLOAD_TIME_MAX)])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn given(variables: &[(&str, &str)]) -> Result<[AmazonS3Builder; 2], ArchiveError> {
        settings(variables.iter().fold(AmazonS3Builder::new(), |given, (name, value)| {
            given.with_config(name.to_lowercase().parse().unwrap(), *value)
        }))
    }

    const KEY: [(&str, &str); 2] = [("AWS_ACCESS_KEY_ID", "a"), ("AWS_SECRET_ACCESS_KEY", "b")];

    #[test]
    fn a_bucket_needs_a_key_or_a_role_that_was_asked_for() {
        for refused in [
            &[][..],
            &[("AWS_REGION", "eu-west-1"), ("AWS_SKIP_SIGNATURE", "false")],
            &[("AWS_ROLE_ARN", "role")],
            &[("AWS_ACCESS_KEY_ID", ""), ("AWS_SECRET_ACCESS_KEY", "")],
        ] {
            assert!(matches!(given(refused), Err(ArchiveError::NoCredentials)), "{refused:?}");
        }
        for taken in [
            &KEY[..],
            &[("AWS_METADATA_ENDPOINT", "http://127.0.0.1:1")],
            &[("AWS_ROLE_ARN", "role"), ("AWS_WEB_IDENTITY_TOKEN_FILE", "token")],
            &[("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "/role")],
            &[("AWS_SKIP_SIGNATURE", "true")],
        ] {
            assert!(given(taken).is_ok(), "{taken:?}");
        }
    }

    #[test]
    fn a_prefix_is_used_as_it_is_or_refused_with_one_that_leads_to_the_same_objects_as_before() {
        let open = |prefix: &str| {
            let place = format!("bucket/{prefix}");
            open(&place, given(&KEY).unwrap()[0].clone(), Resolver::system())
                .map(|[it, _]| it.to_string())
        };
        for prefix in ["", "ada", "worlds/ada-1_2.x"] {
            assert_eq!(
                open(&format!("{prefix}/")).unwrap(),
                format!("PrefixObjectStore({prefix})")
            );
        }
        for (prefix, escaped) in
            [("~åsa", "%7E%C3%A5sa"), ("100%", "100%25"), ("a//b", "a/b"), ("./a", "%2E/a")]
        {
            assert!(open(prefix).is_err_and(|it| it.to_string().contains(escaped)), "{prefix}");
            let check = |prefix| crate::Archive::check_location(&format!("s3://bucket/{prefix}"));
            assert!(check(prefix).is_err() && check(escaped).is_ok(), "{prefix}");
            assert_eq!(open(escaped).unwrap(), format!("PrefixObjectStore({escaped})"));
        }
    }

    #[test]
    fn a_buckets_name_goes_to_the_resolver() {
        let (ask, asked) = std::sync::mpsc::channel();
        let resolver = Resolver::new(move |host| {
            ask.send(host.to_owned()).unwrap();
            Err(std::io::ErrorKind::NotFound.into())
        });
        let [given, _] = given(&KEY).unwrap();
        let once = object_store::RetryConfig { max_retries: 0, ..Default::default() };
        let given = given.with_endpoint("http://localhost:1").with_allow_http(true);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        for store in open("history", given.with_retry(once), resolver).unwrap() {
            assert!(runtime.block_on(store.list_with_delimiter(None)).is_err());
            assert_eq!(asked.try_recv().unwrap(), "localhost");
        }
    }

    #[test]
    fn only_uploads_may_take_minutes_and_nothing_is_deleted_in_bulk() {
        let both = |key| given(&KEY).unwrap().map(|it| it.get_config_value(&key).unwrap());
        assert_eq!(both(Key::Client(ClientConfigKey::Timeout)), ["30s", UPLOAD_TIME_MAX]);
        assert_eq!(both(Key::DisableBulkDelete), ["true"; 2]);
    }
}
